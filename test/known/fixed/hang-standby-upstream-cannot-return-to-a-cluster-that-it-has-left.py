"""After a move to another cluster is rolled back, a standby upstream refuses all readers until the node is restarted.

The primary's upstream returns by USE, as the manual says. But USE leaves standby upstreams out, and neither PAUSE, RELOAD nor UPGRADE makes one take
a standby of a cluster that it has left. /readyz/reads names only the primary ("it is not a standby"), and does not say why the standby that answers is refused.

Control: the node moves on to a third cluster.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, HOST, PGCARPOOL, Node, expect, main, until


def case(site):
    def cluster():
        primary = site.postgres()
        return primary, primary.backup(standby=True).start()

    def configure(servers):
        url = f"postgres://postgres@{','.join(f'{HOST}:{one.port}' for one in servers)}/postgres?sslmode=disable"
        return site.write("node.toml", f'upstream = "{url}"\n[upstreams.reads]\nupstream = "{url}"\nstandby = true\ndatabases = ["replica=postgres"]\n')

    def serves():
        return node.get("/readyz/reads")[0] == node.get("/readyz/default")[0] == 200

    old, new = cluster(), cluster()
    node = Node(site, "", ())
    node.command = [PGCARPOOL, "serve", "--config", configure(old), *node.command[-4:]]
    node.start()
    until(serves, 60)
    for servers in new, cluster() if CONTROL else old:
        console = node.wire(database="pgcarpool")
        console.must("PAUSE")
        configure(servers)
        console.must("RELOAD")
        console.must(f'USE "{HOST}:{servers[0].port}"')
        console.must("RESUME")
        expect(until(serves, 30), f"/readyz/default is {node.get('/readyz/default')[0]}, and /readyz/reads says: {node.get('/readyz/reads')[1]}")


main(case)
