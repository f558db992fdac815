"""A node whose second host came by a reload notes nothing on disk, so after a restart it confirms rows on the primary that it has left.

A node with one host is switched over by PAUSE, RELOAD and RESUME. The operator then lists both hosts and reloads, as the old one is to become the standby.
At the node's next restart only the old primary answers, and the node takes it.

Who meets it: whoever adds a host by reload, until the primary next restarts. 30c8bcd7 and f9b920d keep nothing, so they fail the control too.
Control: the first reload already lists both hosts.
"""

from rig import CONTROL, HOST, Node, Refused, expect, main, until


def works(node, sql, **login):
    try:
        node.sql(sql, **login)
        return True
    except (Refused, OSError):
        return False


def case(site):
    def configure(*servers):
        hosts = ",".join(f"{HOST}:{server.port}" for server in servers)
        return site.write("node.toml", f'upstream = "postgres://postgres@{hosts}/postgres?sslmode=disable"')

    old = site.postgres()
    old.sql("CREATE TABLE t (v int)")
    new = old.backup(standby=True).start()
    node = Node(site, "", ["--config", configure(old)], env={"XDG_STATE_HOME": f"{site.dir}/state"})
    del node.command[2:4]  # --upstream
    console = node.start().wire(database="pgcarpool")
    console.must("PAUSE")
    old.stop()
    new.promote()
    configure(new, old) if CONTROL else configure(new)
    console.must("RELOAD")
    console.must("RESUME")
    assert until(lambda: works(node, "INSERT INTO t VALUES (1)"), 60)
    configure(new, old)
    console.must("RELOAD")
    node.sql("INSERT INTO t VALUES (1)", "SELECT pg_sleep(1)")

    node.process.terminate()
    node.process.wait()
    new.stop()
    old.start()
    node.wait = False
    node.start()
    expect(not until(lambda: works(node, "INSERT INTO t VALUES (2)"), 4), "a row was confirmed on the old primary")


main(case)
