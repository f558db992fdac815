"""In a failover whose old primary is fenced by refusing logins, valid rows get its 28000 at once, and do not wait for the new primary.

The operator has the old primary refuse logins, ends its sessions (the second fence of failover.md), and promotes the synchronous standby a second later.
Statements sent right after the fence fail with "pg_hba.conf rejects connection", which applications do not retry. Nothing has run.
Even with the promotion first, statements that pass through get it for a moment.

Who meets it: a documented failover outside a PAUSE; mild. It shows on f9b920d too.
Control: the old primary is stopped instead; all rows then wait, and succeed.
"""

import time

from rig import CONTROL, HOST, Query, expect, main, until


def case(site):
    old = site.postgres()
    old.sql("CREATE ROLE app LOGIN", "CREATE TABLE t (v int)", "GRANT ALL ON t TO app")
    new = old.backup(standby=True).start()
    old.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    until(lambda: old.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"), 60)
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    clients, operator = [node.wire("app") for _ in range(5)], old.wire()
    for client in clients:
        client.must("INSERT INTO t VALUES (1)")
    time.sleep(2)

    if CONTROL:
        old.stop()
    else:
        with open(f"{old.data}/pg_hba.conf", "w") as file:
            file.write("host all all all reject\n")
        loaded = operator.must("SELECT pg_conf_load_time()")
        operator.must("SELECT pg_reload_conf()")
        assert until(lambda: operator.must("SELECT pg_conf_load_time()") != loaded, 60)
        operator.must("SELECT pg_terminate_backend(pid, 15000) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()")
    for client in clients:
        client.send(Query("INSERT INTO t VALUES (2)"))
    time.sleep(1)
    new.promote()
    failed = [reply for client in clients if not (reply := client.read()).ok]
    expect(not failed, f"{len(failed)} of 5 clients: {failed[:1]}")


main(case)
