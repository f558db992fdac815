"""A write on a replication=database connection gets 08007, and no metric counts it.

Who meets it: contrived. It takes a tool that writes on its replication connection, and a barrier that fails.
Control: the write is on a plain connection.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE heartbeat (n int)")
    node = site.proxy(server)
    client = node.wire(**({} if CONTROL else {"replication": "database"}))
    client.must("SET synchronous_commit = off")
    server.sql("ALTER SYSTEM SET synchronous_standby_names = absent", "SELECT pg_reload_conf()")
    server.wire().send(Query("CREATE TABLE probe ()"))
    waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    while not until(lambda: server.sql(f"SELECT {waiting}"), 1):  # the checkpointer has yet to hear of the standby
        server.wire().send(Query("DROP TABLE probe; CREATE TABLE probe ()"))
    client.send(Query("INSERT INTO heartbeat SELECT generate_series(1, 2)"))
    if not until(lambda: server.sql(f"SELECT pg_cancel_backend(pid) {waiting} AND query NOT LIKE '%TABLE probe%'")):
        raise RuntimeError("no barrier waits")
    if (reply := client.read()).code != "08007":
        raise RuntimeError(f"the write got {reply}")

    def counted():
        return [line for line in node.get("/metrics")[1].splitlines() if '"uncertain"' in line and not line.endswith(" 0")]

    expect(until(counted, 3), "the client got 08007, and each metric of uncertain outcomes is 0")


main(case)
