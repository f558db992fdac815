"""SQL from a table turns client_connection_check_interval off. The client's insert waits for a lock, and its node is killed.
The next node is paused, and the insert then commits.

Each round has a proxy's role that sees what other roles do, or one that does not. In the second the same statement turns the check off and writes.
In the third it waits for a checkpoint, with no snapshot and for no lock.
PAUSE may fail, if it names the server's process, and must succeed once that has ended. In the control it must succeed at once.

Control: that SQL sets something else.
"""

import os
import signal

from rig import CONTROL, Query, expect, main, until

SETTING = "deadlock_timeout = 500" if CONTROL else "client_connection_check_interval = 0"
UNWATCH = "EXECUTE (SELECT step FROM steps); PERFORM pg_sleep(1.5)"  # so that the last check has run out
ROUNDS = [
    ("postgres", [f"DO $$BEGIN {UNWATCH}; END$$", "INSERT INTO t VALUES (1)"]),
    ("proxy", [f"DO $$BEGIN {UNWATCH}; PERFORM pg_advisory_xact_lock(1); INSERT INTO t VALUES (1); END$$"]),
    ("proxy", [f"DO $$BEGIN {UNWATCH}; END$$; CHECKPOINT; INSERT INTO t VALUES (1)"]),
]
WAITING = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend' AND (wait_event_type = 'Lock' OR wait_event LIKE 'Checkpoint%')"


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE proxy LOGIN", "CREATE TABLE t (v int)", f"CREATE TABLE steps AS SELECT 'SET {SETTING}' AS step")
    checkpointer = int(server.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"))
    site.defer(lambda: os.kill(checkpointer, signal.SIGCONT))
    for role, statements in ROUNDS:
        node, holder = site.proxy(server.url(role), "--pause-timeout", "30s" if CONTROL else "1s"), server.wire()
        client = node.wire()
        for statement in statements[:-1]:
            client.must(statement)
        holder.must("DELETE FROM t")
        if "CHECKPOINT" in statements[-1]:
            os.kill(checkpointer, signal.SIGSTOP)
        elif role == "proxy":  # which would suspect the holder's transaction too
            holder.must("SELECT pg_advisory_lock(1)")
        else:
            holder.must("BEGIN; LOCK t IN SHARE MODE")
        client.send(Query(statements[-1]))
        [[orphan]] = until(lambda: server.sql(WAITING), 60)
        node.process.kill(), node.process.wait()
        console = node.start().wire(role, "pgcarpool")
        paused = console.query("PAUSE", timeout=60)
        holder.must("COMMIT; SELECT pg_advisory_unlock_all()")
        os.kill(checkpointer, signal.SIGCONT)
        assert until(lambda pid=orphan: not server.sql(f"SELECT FROM pg_stat_activity WHERE pid = {pid}"), 60)
        expect(not paused.ok or not server.sql("TABLE t"), f"as {role}, a row was stored after PAUSE had returned")
        expect(paused.ok or not CONTROL and paused.code == "55000" and orphan in paused.errors[0]["H"], f"as {role}, PAUSE gave {paused}")
        again = until(lambda console=console: console.query("PAUSE", timeout=60).ok, 60)
        expect(again, f"as {role}, PAUSE still fails after the statement has ended")


main(case)
