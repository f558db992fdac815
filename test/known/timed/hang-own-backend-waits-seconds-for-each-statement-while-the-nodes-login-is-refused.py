"""The server refuses the node's own login, as after a rotation that its file lags behind. A client in own-backend must go on at full speed.

Control: the role is not in own-backend.
Found by a model testing own-backend under faults.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(fsync="off", hba="host all proxy 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n")
    server.sql("CREATE ROLE proxy LOGIN SUPERUSER PASSWORD 'old'", "CREATE ROLE app LOGIN", "CREATE TABLE t (v int)", "GRANT ALL ON t TO app")
    node = site.proxy(server.url("proxy", password="old"), *([] if CONTROL else ["--own-backend", "app"]))
    client = node.wire("app", timeout=90)
    client.must("SELECT count(*) FROM t")
    server.sql("ALTER ROLE proxy PASSWORD 'new'", "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'proxy'")
    assert until(lambda: "password" in node.get("/readyz")[1])
    waits = []
    for _ in range(7):
        began = time.monotonic()
        client.must("SELECT count(*) FROM t")
        waits.append(round(time.monotonic() - began, 1))
    expect(sorted(waits)[3] < 0.4, f"seven reads of an empty table took {waits} s")


main(case)
