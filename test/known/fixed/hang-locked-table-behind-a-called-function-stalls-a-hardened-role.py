"""A role that may not read `pg_proc` does not wait for a locked table that only an uncalled function uses."""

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
    expect(took[1] < 3, f"four reads took {took[0]} s directly, and {took[1]} s through the proxy")


main(case)
