"""A node has taken an old primary while the true one was down, and has confirmed a row there. The true one returns, and the node goes on confirming rows on the old.

It must use neither, also after an upgrade and a restart of the old primary, until the operator has chosen.

Who meets it: ordinary faults, with an old primary that nobody fences.
Control: the true primary is up when the node starts.
"""

from rig import CONTROL, HOST, Refused, expect, main, until


def case(site):
    old = site.postgres(autovacuum="off")
    old.sql("CREATE TABLE t (v text)", "CREATE ROLE proxy LOGIN IN ROLE pg_monitor")
    new = old.backup(standby=True).start()
    old.stop("immediate")
    new.promote()
    new.sql("CHECKPOINT")
    new.stop()
    old.start()
    if CONTROL:
        new.start()
    node = site.proxy(
        f"postgres://proxy@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable",
        "--admin-users",
        "postgres",
        "--park-timeout",
        "5m",
        "--backend-wait",
        "5m",
        use=new if CONTROL else old,
    )
    node.sql("INSERT INTO t VALUES ('early')")
    if CONTROL:
        return expect(not old.sql("TABLE t"), "the node has taken the old primary")
    client, console = node.wire(), node.wire(database="pgcarpool")
    new.start()

    def refuses(when):
        expect(until(node.awaits_operator, 60), f"{when}, /readyz is {node.get('/readyz')}")
        try:
            node.sql("INSERT INTO t VALUES ('late')")
        except Refused:
            return
        expect(False, f"{when}, a row was confirmed")

    refuses("with both up")
    expect(client.query("INSERT INTO t VALUES ('waiting')", timeout=0.5).end == "silent", "a connected client was answered")
    console.must("UPGRADE")
    refuses("after an upgrade")
    old.stop()
    refuses("with the old primary stopped")
    old.start()
    refuses("after a restart of the old primary")
    new.stop()
    open(f"{new.data}/standby.signal", "w").close()
    new.start()
    assert until(lambda: "lacks rows" in node.get("/readyz")[1] or node.ready(), 60)
    node.use(old)
    expect(until(node.ready, 60), "the node does not go back to the only primary")
    return expect(client.read().ok, "the row that waited was not stored")


main(case)
