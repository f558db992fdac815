"""`PAUSE ALL NODES` succeeds, and another node goes on committing without end, since the server refuses that node's own login.

The node has lost the connections of its health check, and cannot open another. It keeps its clients' backends, and writes on them.
It does not hear the order, and the node that gives the order does not see it.

Control: both nodes have the new password.
Found by a model checking a record of clients under faults.
"""

import threading
import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(hba="host all pgcarpool 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n")
    server.sql("CREATE ROLE pgcarpool LOGIN PASSWORD 'old'", "CREATE ROLE app LOGIN", "CREATE TABLE ledger (entry text)", "GRANT ALL ON ledger TO app")
    rules = site.write("hba", "host all all 127.0.0.1/32 trust\n")
    first, second = (
        site.proxy(server.url("pgcarpool"), "--upstream-password-file", site.write(name, "old"), "--hba-file", rules, "--admin-users", "postgres")
        for name in ("first", "second")
    )
    client, acknowledged = second.wire("app"), []

    def write():
        while client.query("INSERT INTO ledger VALUES ('paid')", timeout=60).ok:
            acknowledged.append(time.monotonic())
            time.sleep(0.01)

    threading.Thread(target=write, daemon=True).start()
    until(lambda: len(acknowledged) > 100)
    server.sql("ALTER ROLE pgcarpool PASSWORD 'new'")
    for name in ("first", "second") if CONTROL else ("first",):
        site.write(name, "new")
    server.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'pgcarpool'")
    assert until(lambda: first.ready() and second.ready() == CONTROL, 60)
    until(lambda: CONTROL or server.sql("SELECT FROM pg_stat_activity WHERE application_name LIKE 'pgcarpool standing in %'"))

    reply = first.wire(database="pgcarpool").query("PAUSE ALL NODES", timeout=40)
    expect(reply.ok, f"PAUSE ALL NODES gave {reply}")
    paused, before = time.monotonic(), int(server.value("SELECT count(*) FROM ledger"))
    time.sleep(2)
    late, stored = sum(at > paused for at in acknowledged), int(server.value("SELECT count(*) FROM ledger")) - before
    expect(not stored, f"PAUSE ALL NODES has succeeded, and in the next 2 s the other node confirmed {late} inserts, and stored {stored}")


main(case)
