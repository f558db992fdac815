"""A read at a low synchronous_commit waits for the node's barrier, and an operator cancels all that waits for the standby. The read succeeds.

Control: nothing is cancelled.
"""

import os
import signal

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE t (n int)")
    standby = server.backup(standby=True).start()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    assert until(lambda: server.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"), 60)
    client, other = (end.wire(synchronous_commit="off", timeout=60) for end in (site.proxy(server), server))
    client.must("TABLE t")
    receiver = int(standby.value("SELECT pid FROM pg_stat_wal_receiver"))
    site.defer(lambda: os.kill(receiver, signal.SIGCONT))
    os.kill(receiver, signal.SIGSTOP)
    other.must("BEGIN; LOCK t; INSERT INTO t VALUES (1)")
    client.send(Query("TABLE t"))
    assert until(lambda: other.must("SELECT FROM pg_locks WHERE NOT granted"), 60)
    other.must("COMMIT")
    until(lambda: CONTROL or other.must("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"), 3)
    os.kill(receiver, signal.SIGCONT)
    reply = client.read()
    expect(reply.ok, f"the read got {reply}")


main(case)
