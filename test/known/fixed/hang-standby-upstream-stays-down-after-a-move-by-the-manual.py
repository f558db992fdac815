"""After a move to another cluster by the four steps of failover.md, a standby upstream refuses all readers for good.

The node has the two sections of deploying.md's example. The operator sends PAUSE ALL NODES, stops the old cluster, puts the new hosts into both
sections, and sends RELOAD and RESUME ALL NODES. All succeed. The primary's upstream has moved. But PAUSE ALL NODES leaves standby upstreams running,
and only a paused one changes clusters, so that one never does. Plain /readyz is 200 and pgcarpool_ready is 1. Each node needs a further PAUSE and RESUME.
(If the old standby still runs, step 2's RELOAD fails as a whole.)

Control: PAUSE and RESUME on the node, in place of the orders for all.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, HOST, PGCARPOOL, Node, expect, main, until


def case(site):
    def configure(*cluster):
        url = f"postgres://postgres@{','.join(f'{HOST}:{one.port}' for one in cluster)}/postgres?sslmode=disable"
        return site.write("node.toml", f'upstream = "{url}"\n[upstreams.reads]\nupstream = "{url}"\nstandby = true\ndatabases = ["replica=postgres"]\n')

    old, new = ([primary, primary.backup(standby=True).start()] for primary in (site.postgres(), site.postgres()))
    node = Node(site, "", ())
    node.command = [PGCARPOOL, "serve", "--config", configure(*old), *node.command[-4:]]
    node.start()
    until(lambda: node.get("/readyz/reads")[0] == node.get("/readyz/default")[0] == 200, 60)
    console, whom = node.wire(database="pgcarpool"), "" if CONTROL else " ALL NODES"

    console.must("PAUSE" + whom)
    old[0].stop()  # its standby runs on
    configure(*new)
    reloaded = console.query("RELOAD")
    expect(reloaded.ok, f"RELOAD gives {reloaded}")
    until(lambda: node.count('pgcarpool_primary_generation{upstream="default"') == 2, 60)
    node.console("RESUME" + whom)
    node.sql("CREATE TABLE t ()")
    expect(
        until(lambda: node.get("/readyz/reads")[0] == 200, 30),
        f"30 s after the last step /readyz is {node.get('/readyz')[0]}, and /readyz/reads says: {node.get('/readyz/reads')[1]}",
    )


main(case)
