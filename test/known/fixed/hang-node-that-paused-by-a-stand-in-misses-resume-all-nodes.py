"""The proxy's password is rotated, and one node's file lags. That node now hears PAUSE ALL NODES on a stand-in, and pauses. RESUME ALL NODES then
succeeds, but that node stays paused, and its clients' statements wait and fail. The release never paused it (the known bug), so it went on.

Control: both nodes have the new password.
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
        assert until(first.ready, 60)

    rotate("first", *(["second"] if CONTROL else []))
    console = first.wire(database="pgcarpool", timeout=40)
    console.must("PAUSE ALL NODES")
    time.sleep(2)
    console.must("RESUME ALL NODES")
    reply = client.query("INSERT INTO ledger VALUES ('after')", timeout=25)
    expect(
        reply.ok,
        f"RESUME ALL NODES has succeeded; 25 s later the other node's insert has {reply}, and its /readyz says {second.get('/readyz')[1]}",
    )


main(case)
