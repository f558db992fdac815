"""A node has confirmed a row on an old primary, and then refuses both hosts. The operator takes the old one out of upstream, as told. The node moves to the successor, and the client whose row is gone stays connected.

Who meets it: a successor that had done more work than the old primary, and came back from a crash.
Control: the successor was shut down cleanly.
"""

from rig import CONTROL, HOST, Node, expect, main, until


def case(site):
    old = site.postgres(autovacuum="off")
    old.sql("CREATE TABLE t (v text)", "CREATE ROLE proxy LOGIN IN ROLE pg_monitor")
    new = old.backup(standby=True).start()
    old.stop("immediate")
    new.promote()
    new.sql("DO 'BEGIN FOR i IN 1..300 LOOP INSERT INTO t VALUES (i); COMMIT; END LOOP; END'", "SELECT pg_switch_wal()", "CHECKPOINT")
    new.stop("fast" if CONTROL else "immediate")
    old.start()

    def listing(*servers):
        hosts = ",".join(f"{HOST}:{server.port}" for server in servers)
        return site.write("node.toml", f'upstream = "postgres://proxy@{hosts}/postgres?sslmode=disable"\nadmin-users = ["postgres"]\n')

    node = Node(site, listing(old, new), [])
    node.command[node.command.index("--upstream")] = "--config"
    node.start(use=old)
    client, console = node.wire(), node.wire(database="pgcarpool")
    client.must("INSERT INTO t VALUES ('early')")
    new.start()
    assert until(node.awaits_operator, 60)
    listing(new)
    console.must("RELOAD")
    assert until(node.ready, 60)
    expect(client.query("SELECT count(*) FROM t WHERE v = 'early'").rows != [("0",)], "the client has outlived its row")


main(case)
