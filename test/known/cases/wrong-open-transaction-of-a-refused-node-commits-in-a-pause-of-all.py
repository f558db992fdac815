"""The server refuses a node's own login, and its clients' role may have one backend. The node reads the order there between transactions, and so goes on.
A transaction that is open at PAUSE ALL NODES keeps it from reading, and nothing shows it to the order. That succeeds, and the transaction then commits.

Control: the role has no connection limit, so that a stand-in can log in.
Found by a model reading its own fix.
"""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(hba="host all pgcarpool 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n", fsync="off")
    server.sql("CREATE ROLE pgcarpool LOGIN PASSWORD 'old'", f"CREATE ROLE app LOGIN CONNECTION LIMIT {-1 if CONTROL else 1}")
    server.sql("CREATE TABLE ledger (entry text)", "GRANT ALL ON ledger TO app")
    flags = "--hba-file", site.write("hba", "host all all 127.0.0.1/32 trust\n"), "--admin-users", "postgres"
    client = site.proxy(server.url("pgcarpool"), "--upstream-password-file", site.write("stale", "old"), *flags).wire("app")
    client.must("INSERT INTO ledger VALUES ('before')")
    server.sql("ALTER ROLE pgcarpool PASSWORD 'new'", "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'pgcarpool'")
    console = site.proxy(server.url("pgcarpool", password="new"), *flags).wire(database="pgcarpool")
    time.sleep(4)  # in which that node finds no orphan

    client.must("BEGIN; INSERT INTO ledger VALUES ('in the pause')")
    paused = console.send(Query("PAUSE ALL NODES")).read(timeout=4)
    client.query("COMMIT")
    stored = until(lambda: server.sql("SELECT FROM ledger WHERE entry = 'in the pause'"), 1)
    expect(not paused.ok or not stored, "a transaction has committed after PAUSE ALL NODES had succeeded")


main(case)
