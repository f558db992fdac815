"""While the synchronous standby is away, PAUSE does not return if a replication=database connection has written under a low synchronous_commit.

That client waits for the node's barrier. After pause-timeout the node ends its WAL sender, but the client stays at the barrier
and counts as open, until the standby is back. The same write on a plain connection does not hold the pause up.

Who meets it: contrived. It takes a tool that writes on its replication connection, and a pause while the standby is away.
Control: the write is on a plain connection.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE heartbeat (n int)")
    node = site.proxy(server, "--pause-timeout", "1s")
    client = node.wire(**({} if CONTROL else {"replication": "database"}))
    client.must("SET synchronous_commit = off")
    server.sql("ALTER SYSTEM SET synchronous_standby_names = absent", "SELECT pg_reload_conf()")
    until(lambda: server.value("SHOW synchronous_standby_names") == "absent")
    server.wire().send(Query("CREATE TABLE probe ()"))
    waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    until(lambda: server.value(waiting) == "1")

    client.send(Query("INSERT INTO heartbeat SELECT generate_series(1, 2)"))
    if not until(lambda: server.value(waiting) == "2"):
        raise RuntimeError("no barrier waits")
    reply = node.wire(database="pgcarpool").query("PAUSE", timeout=15)
    expect(reply.ok, f"15 s after a PAUSE with a pause-timeout of 1 s: {reply}")


main(case)
