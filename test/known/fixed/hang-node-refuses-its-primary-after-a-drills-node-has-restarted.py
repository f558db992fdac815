"""A drill's node, which shares the state folder, is restarted once while the true node works on. Later the true node starts with the drill's host listed again, but down for its rebuilding. It refuses the primary that it never left.

Control: the drill's node is not restarted.
"""

import signal

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres()
    drill = primary.backup(standby=True).start()
    env = {"XDG_STATE_HOME": f"{site.dir}/state"}

    def drain(node):
        node.signal(signal.SIGTERM)
        node.process.wait()

    node = site.proxy(primary, env=env)
    drill.promote()
    drain(site.proxy(drill, env=env))
    if not CONTROL:
        drain(site.proxy(drill, env=env))
    drill.stop()
    node.sql("CREATE TABLE t (v text)")
    drain(node)
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{drill.port}/postgres?sslmode=disable", "--upstream-fenced", env=env, wait=False)
    expect(until(node.ready, 60), f"the node refuses its primary: {node.get('/readyz')}")


main(case)
