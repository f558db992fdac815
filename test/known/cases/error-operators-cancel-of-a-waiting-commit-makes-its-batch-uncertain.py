"""An operator cancels the statements that wait for a slow synchronous standby. All clients of a merged commit get 08007 and lose their sessions.

Nothing has failed: the rows are committed, the backend lives, and the standby has them a moment later. A direct client is told of its success, with a
warning, and keeps its session. A write that passes through gets 08007 too; only after a client's own cancel does the node wait.

Who meets it: anyone with a synchronous standby and a job that cancels long statements by pg_cancel_backend. One cancel makes a whole batch uncertain.
Control: nobody cancels.
Cause: `notice` in internal/merge/flush/program.go takes the server's warning for an uncertain end. So does `awaitBarrier` in
internal/session/commit.go, on purpose ("anybody else's is meant to end the wait"). No page lists this cause of 08007.
Fix to consider: after that warning, answer behind a barrier, and leave it to pg_terminate_backend to end the wait. The clients have no way to learn the outcome otherwise.
Found by a model checking a record of clients under faults.
"""

import time

from rig import CONTROL, Query, expect, main, until

WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE ledger (entry text)")
    standby = primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    until(lambda: primary.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(primary)
    client = node.wire()
    for _ in range(20):
        client.must("INSERT INTO ledger VALUES ('earlier')")

    standby.stop("fast")
    client.send(Query("INSERT INTO ledger VALUES ('paid')"))
    if not until(lambda: primary.sql(f"SELECT {'pid' if CONTROL else 'pg_cancel_backend(pid)'} {WAITING}")):
        raise RuntimeError("the commit does not wait")
    time.sleep(0.5)
    standby.start()
    reply = client.read()
    stored = until(lambda: standby.sql("SELECT FROM ledger WHERE entry = 'paid'"))
    expect(reply.ok, f"the client got {reply}, and its next statement {client.query('SELECT 2').end}; the standby has {len(stored or [])} such row")


main(case)
