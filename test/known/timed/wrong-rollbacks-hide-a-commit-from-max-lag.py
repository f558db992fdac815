"""A standby that has stopped replaying shows no lag, and serves a stale row without limit, if 256 rollbacks have followed the commit that it lacks.

One transaction updates a row and rolls back 300 savepoints, as an import that skips bad rows does. Other clients' failed writes within the same 2 s do the same.
The lag stays 0 until some later commit. The release leaves the standby after max-lag.

Control: no savepoint is rolled back.
Found by a model testing the fixes for standbys.
"""

import time

from rig import CONTROL, HOST, expect, main, until

MAX_LAG = 5


def attempt(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE account (balance int)", "INSERT INTO account VALUES (100)", "CREATE TABLE t (v int)")
    standby = primary.backup(standby=True).start()
    url = f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable"
    node = site.proxy(url, "--standby", "--max-lag", f"{MAX_LAG}s")
    reader = node.wire(timeout=5)
    time.sleep(3)
    standby.sql("SELECT pg_wal_replay_pause()")
    assert until(lambda: standby.value("SELECT pg_get_wal_replay_pause_state()") == "paused")
    undone = "SAVEPOINT s; INSERT INTO t VALUES (1); ROLLBACK TO s; RELEASE s;" * (0 if CONTROL else 300)
    primary.sql(f"BEGIN; UPDATE account SET balance = 0; {undone} COMMIT")
    if not until(lambda: not node.ready(), 4 * MAX_LAG):
        reply = reader.query("SELECT balance FROM account")
        expect(
            reply.rows != [("100",)],
            f"with max-lag {MAX_LAG}s a reader got a row that was replaced {4 * MAX_LAG} s ago; the lag is shown as {node.count('pgcarpool_standby_lag_seconds')} s",
        )


def case(site):
    for _ in range(1 if CONTROL else 3):  # a look at the primary that falls within the transaction spoils a try
        attempt(site)


main(case)
