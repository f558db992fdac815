"""Two inserts, sent 1.1 s apart in a PAUSE under a key in seconds, are both confirmed, and one is skipped in silence. They should get 40001, or both be stored.
The judge misses three ways to skip a duplicate: a partition's trigger that looks in that partition; a trigger that looks through a function with a standard SQL body;
and ON CONFLICT in a format() whose time stands in a quoted '%s'. The released program has this too.

Control: nothing is held.
Found by a model testing the judge of late writes.
"""

import time

from rig import CONTROL, Query, expect, main

COLUMNS = "(k int, at timestamptz DEFAULT date_trunc('second', now()), v int, UNIQUE (k, at))"
SIFT = "RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF {} THEN RETURN NULL; END IF; RETURN NEW; END$$"
WRITES = {"parted": "INSERT INTO parted (k, v) VALUES (1, {})", "helped": "INSERT INTO helped (k, v) VALUES (1, {})", "quoted": "SELECT add({})"}


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        f"CREATE TABLE parted {COLUMNS} PARTITION BY LIST (k); CREATE TABLE part PARTITION OF parted DEFAULT",
        "CREATE FUNCTION sift_part() " + SIFT.format("EXISTS (SELECT FROM part WHERE k = NEW.k AND at = NEW.at)"),
        "CREATE TRIGGER sift BEFORE INSERT ON part FOR EACH ROW EXECUTE FUNCTION sift_part()",
        f"CREATE TABLE helped {COLUMNS}; CREATE TABLE quoted {COLUMNS}",
        "CREATE FUNCTION is_there(a int, b timestamptz) RETURNS bool RETURN EXISTS (SELECT FROM helped WHERE k = a AND at = b)",
        "CREATE FUNCTION sift_helped() " + SIFT.format("is_there(NEW.k, NEW.at)"),
        "CREATE TRIGGER sift BEFORE INSERT ON helped FOR EACH ROW EXECUTE FUNCTION sift_helped()",
        """CREATE FUNCTION add(x int) RETURNS void LANGUAGE plpgsql AS $$BEGIN
          EXECUTE format('INSERT INTO quoted VALUES (1, ''%s'', %s) ON CONFLICT DO NOTHING', date_trunc('second', now()), x); END$$""",
    )
    node = site.proxy(server)
    clients = {(table, value): node.wire() for value in (1, 2) for table in WRITES}
    if not CONTROL:
        node.console("PAUSE")
    for value in 1, 2:
        for table, sql in WRITES.items():
            clients[table, value].send(Query(f"BEGIN; {sql.format(value)}; COMMIT"))
        time.sleep(1.1)
    if not CONTROL:
        node.console("RESUME")
    replies = {key: client.read() for key, client in clients.items()}
    expect(all(reply.ok or reply.code == "40001" for reply in replies.values()), f"{replies}")
    confirmed = [key for key, reply in replies.items() if reply.ok]
    lost = [(table, value) for table, value in confirmed if not server.sql(f"SELECT FROM {table} WHERE v = {value}")]
    expect(not lost, f"confirmed, but not stored: {lost}")
    for table, sql in WRITES.items():
        server.sql(f"DELETE FROM {table}")
        node.wire().insist(Query(f"BEGIN; {sql.format(3)}; COMMIT"))
        expect(server.sql(f"TABLE {table}"), f"a later row is not in {table}")


main(case)
