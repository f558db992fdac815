"""SQL from a table turns client_connection_check_interval off. The client's insert waits for a lock, and its node is killed.
The next node is paused, and the insert then commits. It was never confirmed, and a killed direct client's commits too.

Control: that SQL sets something else.
"""

from rig import CONTROL, Query, expect, main, until

SETTING = "deadlock_timeout = 500" if CONTROL else "client_connection_check_interval = 0"
WAITING = "SELECT FROM pg_locks WHERE NOT granted"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)", f"CREATE TABLE steps AS SELECT 'SET {SETTING}' AS step")
    node, holder = site.proxy(server), server.wire()
    client = node.wire()
    client.must("DO $$BEGIN EXECUTE (SELECT step FROM steps); END$$")
    client.must("SELECT pg_sleep(1.5)")  # so that the last check has run out
    holder.must("BEGIN; LOCK t IN SHARE MODE")
    client.send(Query("INSERT INTO t VALUES (1)"))
    assert until(lambda: server.sql(WAITING), 60)
    node.process.kill(), node.process.wait()
    node.start().console("PAUSE")
    holder.must("COMMIT")
    server.sql("BEGIN; LOCK t; COMMIT")  # behind the insert, if that still runs
    expect(not server.sql("TABLE t"), "a row was stored after PAUSE had returned")


main(case)
