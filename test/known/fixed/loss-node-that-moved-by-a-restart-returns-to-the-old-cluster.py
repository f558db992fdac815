"""A node that has moved to another cluster by a restart goes back to the old cluster at its next restart, and confirms rows there.

After pg_upgrade or a restore, with both hosts listed, the operator moves the node by restarting it, which failover.md and the node's own error offer.
Later the machine reboots, and the old cluster is up before the new one. The node takes the old one, and then refuses the new one as alien.

Who meets it: a documented move, and a reboot. 30c8bcd7 and f9b920d keep nothing, so they fail the control too.
Control: the move is made in a PAUSE.
"""

from rig import CONTROL, HOST, Refused, expect, main, until


def works(node, sql):
    try:
        node.sql(sql)
        return True
    except (Refused, OSError):
        return False


def stop(node):
    node.process.terminate()
    node.process.wait()


def case(site):
    old, new = site.postgres(), site.postgres()
    for server in old, new:
        server.sql("CREATE TABLE t (v int)")
    new.stop()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable", env={"XDG_STATE_HOME": f"{site.dir}/state"}, use=old)
    node.console("PAUSE") if CONTROL else stop(node)
    old.stop()
    new.start()
    if CONTROL:
        assert until(lambda: node.log().count("found the primary") == 2, 60)
    node.console("RESUME") if CONTROL else node.start(use=new)
    assert until(lambda: works(node, "INSERT INTO t VALUES (1)"), 60)

    stop(node)  # the machine reboots, and the old cluster is up first
    new.stop()
    old.start()
    node.wait = False
    node.start()
    expect(not until(lambda: works(node, "INSERT INTO t VALUES (2)"), 4), "a row was confirmed in the cluster that the node had left")


main(case)
