"""A node's own login is refused. Three clients in own-backend fill their role's connection limit. Another role has no limit, and an idle backend.
PAUSE ALL NODES succeeds, and that other role's merged rows go on committing without end.

Control: the first role has no connection limit.
Found by a model testing own-backend under faults.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(hba="host all proxy 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n", fsync="off")
    server.sql("CREATE ROLE proxy LOGIN SUPERUSER PASSWORD 'old'", "CREATE ROLE app LOGIN", "CREATE ROLE legacy LOGIN")
    server.sql("CREATE TABLE ledger (entry text)", "GRANT ALL ON ledger TO app")
    rules = site.write("hba", "host all all 127.0.0.1/32 trust\n")
    flags = "--hba-file", rules, "--admin-users", "postgres", "--own-backend", "legacy"
    first, second = (site.proxy(server.url("proxy"), "--upstream-password-file", site.write(name, "old"), *flags) for name in ("first", "second"))
    pinned, client = [second.wire("legacy") for _ in range(3)], second.wire("app")
    second.await_merge(lambda: client.must("INSERT INTO ledger VALUES ('before')"))
    own = ", ".join(one.must("SELECT pg_backend_pid()")[0][0] for one in pinned)
    server.sql(f"ALTER ROLE legacy CONNECTION LIMIT {-1 if CONTROL else 3}", "ALTER ROLE proxy PASSWORD 'new'")
    site.write("first", "new")
    server.sql(f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename IN ('proxy', 'legacy') AND pid NOT IN ({own})")
    time.sleep(3)
    assert until(first.ready)
    paused = first.wire(database="pgcarpool").query("PAUSE ALL NODES", timeout=40)
    for _ in range(15):
        if not client.query("INSERT INTO ledger VALUES ('in the pause')", timeout=2).ok:
            break
        time.sleep(0.2)
    stored = server.value("SELECT count(*) FROM ledger WHERE entry = 'in the pause'")
    expect(not paused.ok or stored == "0", f"PAUSE ALL NODES has succeeded, and the other node has stored {stored} rows since")
    return str(paused)


main(case)
