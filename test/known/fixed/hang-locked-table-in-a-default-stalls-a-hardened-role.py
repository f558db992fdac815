"""A role that may not read `pg_proc` does not wait for a locked table that only a function's default names."""

import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE accounts (id int, balance int); CREATE TABLE other (n int)",
        f"CREATE FUNCTION f(a accounts DEFAULT {'NULL' if CONTROL else 'ROW(0, 0)'}::accounts) RETURNS void LANGUAGE plpgsql AS 'BEGIN END'",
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
    expect(took[1] < 3, f"four reads took {took[0]} s directly, and {took[1]} s through the proxy")


main(case)
