"""The server refuses a node's own login. That node's client is pinned, and its role is at its connection limit, so no backend can read the order.
PAUSE ALL NODES succeeds, and that client goes on committing without end.

Control: the role has no connection limit, so that a stand-in can log in.
Found by a model testing the fixes for pauses.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(hba="host all pgcarpool 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n", fsync="off")
    server.sql("CREATE ROLE pgcarpool LOGIN PASSWORD 'old'", "CREATE ROLE app LOGIN", "CREATE TABLE ledger (entry text)", "GRANT ALL ON ledger TO app")
    rules = site.write("hba", "host all all 127.0.0.1/32 trust\n")
    first, second = (
        site.proxy(server.url("pgcarpool"), "--upstream-password-file", site.write(name, "old"), "--hba-file", rules, "--admin-users", "postgres")
        for name in ("first", "second")
    )
    client = second.wire("app")
    client.must("INSERT INTO ledger VALUES ('before')")

    def rotate(*files):
        server.sql("ALTER ROLE pgcarpool PASSWORD 'new'")
        for name in files:
            site.write(name, "new")
        server.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'pgcarpool'")
        time.sleep(3)
        assert until(first.ready)

    client.must("SELECT pg_advisory_lock(1)")
    server.sql(f"ALTER ROLE app CONNECTION LIMIT {-1 if CONTROL else 1}")
    server.sql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app' AND pid NOT IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory')"
    )
    rotate("first")
    paused = first.wire(database="pgcarpool").query("PAUSE ALL NODES", timeout=40)
    for _ in range(20):
        if not client.query("INSERT INTO ledger VALUES ('in the pause')", timeout=2).ok:
            break
        time.sleep(0.2)
    stored = server.value("SELECT count(*) FROM ledger WHERE entry = 'in the pause'")
    expect(paused.ok and stored == "0", f"PAUSE ALL NODES gave {paused}, and the other node has stored {stored} rows since")


main(case)
