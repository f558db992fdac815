"""A clean switchover in a PAUSE disconnects every client, and fails each held statement, if the proxy's role lacks one WAL or control function.

It shows with EXECUTE revoked on any one of pg_control_checkpoint, pg_last_wal_replay_lsn and pg_current_wal_flush_lsn (set FUNCTION).
Nothing was lost: the primary was shut down cleanly, and the standby had it all. security.md lists other effects for these rights:
without pg_last_wal_replay_lsn only "does not notice that a crash has undone DDL", and pg_control_checkpoint is not named.

Who meets it: a planned switchover on a hardened or managed server. New since f9b920d.
Control: nothing is revoked.
"""

import os

from rig import CONTROL, HOST, Query, expect, main, until


def case(site):
    old = site.postgres()
    old.sql("CREATE ROLE app LOGIN", "CREATE ROLE proxy LOGIN", "CREATE TABLE t (v int)", "GRANT ALL ON t TO app")
    if not CONTROL:
        old.sql(f"REVOKE EXECUTE ON FUNCTION {os.environ.get('FUNCTION', 'pg_control_checkpoint')} FROM PUBLIC")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://proxy@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    clients, console = [node.wire("app") for _ in range(5)], node.wire("proxy", "pgcarpool")
    for client in clients:
        client.must("INSERT INTO t VALUES (1)")
    until(lambda: old.sql("SELECT FROM pg_stat_replication WHERE state = 'streaming'"))

    console.must("PAUSE")
    for client in clients:
        client.send(Query("INSERT INTO t VALUES (2)"))
    old.stop()
    new.promote()
    console.must("RESUME")

    failed = [reply for client in clients if not (reply := client.read()).ok]
    expect(not failed, f"{len(failed)} of 5 held inserts failed: {failed[:1]}")


main(case)
