"""A transaction has waited over a second for its backend, and then sends a statement whose table the node has not read yet. No backend is free
for that look-up. A plain INSERT, an UPDATE of a counter and even a SELECT then get 40001, "the write was not run because ... its time would decide
a conflict". The database has no column of time and no function at all.

It was first seen under overload with no connection limit: 200 busy roles on three nodes. The case takes the manual's limit of three, to be certain.

Control: the transaction does not wait for its backend.
Found by a model testing at the limits.
"""

import time

from rig import CONTROL, Query, expect, main

STATEMENTS = ("INSERT INTO notes (body) VALUES ('x')", "UPDATE counters SET n = n + 1 WHERE id = 1", "SELECT name FROM users")


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN CONNECTION LIMIT 3",
        "CREATE TABLE jobs AS SELECT 1 AS id",
        "CREATE TABLE notes (body text)",
        "CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0)",
        "CREATE TABLE users AS SELECT 'ann' AS name",
        "GRANT ALL ON jobs, notes, counters, users TO app",
    )
    node = site.proxy(server)
    workers, client = [node.wire(user="app") for _ in range(3)], node.wire(user="app")
    begin, codes = "BEGIN; SELECT id FROM jobs", {}
    for worker in workers[1:]:
        worker.must(begin)
    for statement in STATEMENTS:
        workers[0].must(begin)
        client.send(Query(begin))
        time.sleep(0 if CONTROL else 1.5)
        workers[0].must("COMMIT")
        client.read()
        reply = client.query(statement)
        codes[statement.split()[0]] = reply.code or "ok"
        client.must("COMMIT")
    expect(set(codes.values()) == {"ok"}, f"the second statement of each transaction got {codes}")


main(case)
