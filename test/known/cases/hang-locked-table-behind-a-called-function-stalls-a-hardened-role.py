"""A role may not read `pg_proc`, and some `BEGIN ATOMIC` function counts the rows of a function that returns `SETOF a_table`; while that table is locked, each of the role's queries on other tables takes 2 to 3 s.

Nobody calls either function. Control: the body is a string, not BEGIN ATOMIC.
"""

import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    body = "LANGUAGE sql AS 'SELECT count(*) FROM overdrawn()'" if CONTROL else "BEGIN ATOMIC SELECT count(*) FROM overdrawn(); END"
    server.sql(
        "CREATE TABLE accounts (id int, balance int); CREATE TABLE other (n int)",
        "CREATE FUNCTION overdrawn() RETURNS SETOF accounts LANGUAGE sql AS 'SELECT * FROM accounts WHERE balance < 0'",
        f"CREATE FUNCTION how_many() RETURNS bigint {body}",
        "CREATE ROLE app LOGIN; GRANT ALL ON other TO app; REVOKE SELECT ON pg_proc FROM PUBLIC",
    )
    node = site.proxy(server)
    migration = server.wire()
    migration.must("BEGIN; ALTER TABLE accounts ADD note text")
    took = []
    for target in (server, node):
        client, start = target.wire(user="app"), time.monotonic()
        for _ in range(4):
            client.must("SELECT * FROM other")
        took.append(round(time.monotonic() - start, 1))
    pins = [row[-2] for row in node.console("SHOW PINS")]
    expect(took[1] < 3 and not pins, f"four reads took {took[0]} s directly, and {took[1]} s through the proxy; pins: {pins}")


main(case)
