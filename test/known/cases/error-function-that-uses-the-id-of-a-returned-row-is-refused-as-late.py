"""A function takes a row with a time from another function, and upserts that row's ID. In a PAUSE of 0.1 s it gets 40001, though no time is in a key or a guard.

Control: there is no pause.
Cause: the judge of late times gives each field of a variable all that its row has, and a row with a varchar may cut a time. 0.4.0 served it.
Found by a model testing merged writes and the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main, until

SETUP = [
    "CREATE TABLE users (id int PRIMARY KEY, name varchar(50), updated_at timestamptz); CREATE TABLE links (a int, b int, PRIMARY KEY (a, b))",
    "CREATE FUNCTION make(i int) RETURNS users LANGUAGE sql AS $$INSERT INTO users VALUES (i, 'x', now()) ON CONFLICT (id) DO UPDATE SET updated_at = now() RETURNING id, name, now()$$",
    "CREATE FUNCTION sign_up(i int) RETURNS void LANGUAGE plpgsql AS $$DECLARE u users; BEGIN u := make(i); INSERT INTO links VALUES (u.id, 2) ON CONFLICT DO NOTHING; END$$",
]
STATEMENTS = [
    "SELECT sign_up(1)",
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
