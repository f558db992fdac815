"""Once any code that a statement reaches says "row.field := now()", as most audit triggers do, each INSERT .. SELECT * .. ON CONFLICT and each
VALUES (row.*) ON CONFLICT gets 40001 in a PAUSE of 0.1 s, though its only key is an integer that has nothing of the clock.

Control: there is no pause.
Found by a model testing merged writes and the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main, until

SETUP = [
    "CREATE TABLE audit (tbl text, at timestamptz, doc jsonb); CREATE TABLE items (id int PRIMARY KEY, name text); CREATE TABLE users (id int PRIMARY KEY, name text, updated_at timestamptz); CREATE TABLE staging AS SELECT 1 id, 'a' AS name",
    "CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE a audit; BEGIN a.tbl := TG_TABLE_NAME; a.at := now(); a.doc := to_jsonb(NEW); INSERT INTO audit VALUES (a.*); RETURN NULL; END$$",
    "CREATE TRIGGER log AFTER INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION log()",
    "CREATE FUNCTION save(i int) RETURNS void LANGUAGE plpgsql AS $$DECLARE r users; BEGIN r.id := i; r.name := 'x'; r.updated_at := now(); INSERT INTO users VALUES (r.*) ON CONFLICT (id) DO UPDATE SET name = excluded.name, updated_at = excluded.updated_at; END$$",
]
STATEMENTS = [
    "INSERT INTO items SELECT * FROM unnest('{1,2}'::int[], '{a,b}'::text[]) ON CONFLICT (id) DO UPDATE SET name = excluded.name",
    "INSERT INTO items SELECT * FROM json_populate_recordset(NULL::items, '[{\"id\": 1}]') ON CONFLICT DO NOTHING",
    "INSERT INTO items SELECT * FROM staging ON CONFLICT DO NOTHING",
    "SELECT save(1)",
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
