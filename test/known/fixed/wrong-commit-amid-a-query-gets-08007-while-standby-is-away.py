"""While the synchronous standby is away, queries that skip a row, commit and go on all wait, and none gets 08007.

Control: there is one such client.
"""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    node = site.proxy(server, "--max-backends", 12, "--connect-timeout", "2s", "--backend-wait", "3s")
    clients = [node.wire() for _ in range(1 if CONTROL else 8)]
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    for client in clients:
        client.send(Query("BEGIN; INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING; COMMIT; BEGIN; TABLE t"))
    time.sleep(12)
    codes = [client.read(timeout=0.1).code for client in clients]
    expect("08007" not in codes, f"{codes.count('08007')} of {len(codes)} commits got 08007")


main(case)
