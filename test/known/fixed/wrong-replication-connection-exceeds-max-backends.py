"""A replication connection gets in within `max-backends` while all other backends wait for a standby."""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int); GRANT ALL ON t TO PUBLIC", "CREATE ROLE web LOGIN; CREATE ROLE jobs LOGIN")
    node = site.proxy(server, "--max-backends", 24, "--connect-timeout", "2s")
    clients, watcher = [node.wire(user="web" if i < 60 else "jobs") for i in range(0 if CONTROL else 66)], server.wire()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    for i, client in enumerate(clients):
        client.send(Query("INSERT INTO t VALUES (1)" if i % 2 else "INSERT INTO t VALUES (1), (2) LIMIT ALL"))
        time.sleep(0.05)
    sender = node.wire(replication="true")
    count = "SELECT count(*) FROM pg_stat_activity WHERE backend_type IN ('client backend', 'walsender') AND pid <> pg_backend_pid()"
    expect(until(lambda: int(watcher.must(count)[0][0]) <= 24, 5), f"the node has {watcher.must(count)[0][0]} connections")
    sender.close()


main(case)
