"""A restarted node refuses the only primary that it has ever used, because another node of the same user was once pointed at a drill's server.

The standby is promoted in a drill, and tested through a second node that lists only it. Both are then stopped. The production node has served from
the primary throughout. At its next restart, with the standby not yet rebuilt, it says that it "had left" the primary, and serves nobody until a PAUSE.

Who meets it: a drill's node under the same user or on a shared volume. A REGRESSION: 30c8bcd7 keeps no list.
Control: the drill's node has its own XDG_STATE_HOME.
"""

from rig import CONTROL, HOST, expect, main, until


def stop(node):
    node.process.terminate()
    node.process.wait()


def case(site):
    primary = site.postgres()
    standby = primary.backup(standby=True).start()
    node = site.proxy(
        f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable",
        "--upstream-fenced",
        env={"XDG_STATE_HOME": f"{site.dir}/state"},
    )
    standby.promote()
    node.use(primary)
    stop(site.proxy(standby, env={"XDG_STATE_HOME": f"{site.dir}/{'other' if CONTROL else 'state'}"}))
    standby.stop()
    node.sql("CREATE TABLE t (v int)", "INSERT INTO t VALUES (1)")
    stop(node)
    node.wait = False
    node.start()
    expect(until(node.ready, 60), f"the node is not ready: {node.log().splitlines()[-1]}")


main(case)
