"""These get 40001 in a PAUSE of 0.1 s, though no time is in a key or a guard: the usual MERGE .. USING (VALUES (.., now())) x (..) by an integer key,
and a plain insert whose trigger mirrors VALUES (NEW.*, TG_OP) .. ON CONFLICT (id), if the table has a rounded default.

Control: there is no pause.
Found by a model testing merged writes and the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main, until

SETUP = [
    "CREATE TABLE users (id int PRIMARY KEY, name varchar(50), updated_at timestamptz); CREATE TABLE links (a int, b int, PRIMARY KEY (a, b))",
    "CREATE TABLE post (id text, created timestamp(0) DEFAULT now()); CREATE TABLE mirror (id text PRIMARY KEY, created timestamp(0), op text)",
    "CREATE FUNCTION copy_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO mirror VALUES (NEW.*, TG_OP) ON CONFLICT (id) DO NOTHING; RETURN NULL; END$$",
    "CREATE TRIGGER copy_row AFTER INSERT ON post FOR EACH ROW EXECUTE FUNCTION copy_row()",
]
STATEMENTS = [
    "MERGE INTO users u USING (VALUES (1, 'a', now())) x (id, name, updated_at) ON u.id = x.id WHEN MATCHED THEN UPDATE SET name = x.name, updated_at = x.updated_at WHEN NOT MATCHED THEN INSERT VALUES (x.id, x.name, x.updated_at)",
    "INSERT INTO post VALUES ('1')",
]


def case(site):
    server = site.postgres()
    server.sql(*SETUP, *STATEMENTS)
    node = site.proxy(server)

    def held(sql):
        client = node.wire()
        until(lambda: client.query(sql).ok)
        if not CONTROL:
            node.console("PAUSE")
        client.send(Query(sql))
        time.sleep(0.1)
        if not CONTROL:
            node.console("RESUME")
        return client.read().code

    refused = [(code, sql) for sql in STATEMENTS if held(sql) and (code := held(sql))]  # a first use may be held for its study
    expect(not refused, f"{len(refused)} of {len(STATEMENTS)} are refused: {refused}")


main(case)
