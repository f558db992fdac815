"""A migration has run CREATE ROLE for an unrelated role, and its transaction is still open. The application's idle backends are terminated.
From then until the migration ends, each merged insert opens a backend and closes it: 20 to 150 times fewer rows a second.
It takes no termination on a node with more logins than backends (8 roles, max-backends 6).

Who meets it: ordinary operations: a long migration or a restore in one transaction, with a reaper of idle connections or a crowded node.
Control: the migration makes a table instead.
"""

import time

from rig import CONTROL, expect, main

ROWS = 200


def case(site):
    server = site.postgres(log_connections="on")
    server.sql("CREATE ROLE app LOGIN", "CREATE TABLE t (n int)", "GRANT ALL ON t TO app")
    client, migration = site.proxy(server).wire("app"), server.wire()
    client.must("INSERT INTO t VALUES (0)")
    migration.must("BEGIN; CREATE " + ("TABLE reporting ()" if CONTROL else "ROLE reporting"))
    server.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'")
    before, began = server.log().count("authorized: user=app"), time.monotonic()
    for n in range(ROWS):
        client.must(f"INSERT INTO t VALUES ({n})")
    logins = server.log().count("authorized: user=app") - before
    expect(logins < 20, f"{ROWS} inserts took {logins} new backends and {time.monotonic() - began:.1f} s")


main(case)
