"""Two readings that are sent 1.2 s apart in a pause get the same second, and one is skipped by ON CONFLICT DO NOTHING with no error, if their time comes
from (VALUES ..) x (a, b) or from a row like (1, now())::spec, and then gets another name by its place: in a UNION, in a loop's row variable,
in FOREACH, or as a function's result.

Control: there is no pause.
Found by a model testing merged writes and the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main, until

SETUP = [
    "CREATE TABLE reading (k int, v int, at timestamp(0), UNIQUE (k, at))",
    "CREATE TABLE backlog (LIKE reading)",
    "CREATE TYPE spec AS (sensor int, value int, due timestamptz)",
    "CREATE FUNCTION by_row(specs spec[]) RETURNS void LANGUAGE plpgsql AS $$DECLARE r reading; BEGIN FOR r IN SELECT * FROM unnest(specs) LOOP INSERT INTO reading VALUES (r.k, r.v, r.at) ON CONFLICT DO NOTHING; END LOOP; END$$",
    "CREATE FUNCTION by_fields(specs spec[]) RETURNS void LANGUAGE plpgsql AS $$DECLARE a int; b int; c timestamptz; BEGIN FOREACH a, b, c IN ARRAY specs LOOP INSERT INTO reading VALUES (a, b, c) ON CONFLICT DO NOTHING; END LOOP; END$$",
    "CREATE FUNCTION stamped(int) RETURNS TABLE (p int, q timestamptz) LANGUAGE sql AS 'SELECT * FROM (VALUES ($1, now())) x (a, b)'",
]
WRITES = [
    (
        "INSERT INTO reading SELECT k, v, at FROM (SELECT k, v, at FROM backlog UNION ALL SELECT * FROM (values (1, @, now())) x (a, b, c)) u ON CONFLICT DO NOTHING",
        "SELECT v FROM reading WHERE k = 1",
    ),
    ("SELECT by_row(ARRAY[(2, @, now())::spec])", "SELECT v FROM reading WHERE k = 2"),
    ("SELECT by_fields(ARRAY[(3, @, now())::spec])", "SELECT v FROM reading WHERE k = 3"),
    ("INSERT INTO reading SELECT 4, p, q FROM stamped(@) ON CONFLICT DO NOTHING", "SELECT v FROM reading WHERE k = 4"),
]


def case(site):
    server = site.postgres()
    server.sql(*SETUP)
    node = site.proxy(server)
    for sql, _ in WRITES:
        until(lambda sql=sql: node.wire().query(sql.replace("@", "0")).ok)
    early, late = [node.wire() for _ in WRITES], [node.wire() for _ in WRITES]
    time.sleep(1.1)
    if not CONTROL:
        node.console("PAUSE")
    for client, (sql, _) in zip(early, WRITES):
        client.send(Query(sql.replace("@", "1")))
    time.sleep(1.2)
    for client, (sql, _) in zip(late, WRITES):
        client.send(Query(sql.replace("@", "2")))
    if not CONTROL:
        time.sleep(1.05 - time.time() % 1)  # so that all run within one second
        node.console("RESUME")
    lost = []
    for one, two, (sql, read) in zip(early, late, WRITES):
        confirmed = {value for value, client in (("1", one), ("2", two)) if client.read().ok}
        if confirmed - {row[0] for row in server.sql(read)}:
            lost.append(sql)
    expect(not lost, f"confirmed, and lost in silence: {lost}")


main(case)
