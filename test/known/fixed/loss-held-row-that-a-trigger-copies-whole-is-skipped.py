"""A trigger copies each new row by VALUES (NEW.*) into a table whose key rounds the time to seconds, with DO NOTHING. Two transactions of one device
come 1.5 s apart, and a pause holds both. They then have one second, and one copy is skipped with no error. A refusal would do.

Control: the trigger names the columns.
Found by a model reading the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main

INSERT = "BEGIN; INSERT INTO readings VALUES (%d); COMMIT"


def case(site):
    server = site.postgres(fsync="off")
    server.sql(f"""CREATE TABLE readings (device int, at timestamptz DEFAULT now()); CREATE TABLE copies (device int, at timestamptz(0), UNIQUE (device, at));
        CREATE FUNCTION copy_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          INSERT INTO copies VALUES ({"NEW.device, NEW.at" if CONTROL else "NEW.*"}) ON CONFLICT DO NOTHING; RETURN NULL; END$$;
        CREATE TRIGGER copy_row AFTER INSERT ON readings FOR EACH ROW EXECUTE FUNCTION copy_row()""")
    node = site.proxy(server)
    first, second = node.wire(), node.wire()
    first.must(INSERT % 1)
    node.console("PAUSE")
    first.send(Query(INSERT % 2))
    time.sleep(1.5)
    second.send(Query(INSERT % 2))
    node.console("RESUME")
    confirmed = sum(client.read().ok for client in (first, second))
    copies = int(server.value("SELECT count(*) FROM copies WHERE device = 2"))
    expect(copies == confirmed, f"{confirmed} rows were confirmed, and {copies} copied")


main(case)
