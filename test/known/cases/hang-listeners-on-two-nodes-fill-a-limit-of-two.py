"""Two nodes, a role with CONNECTION LIMIT 2, and one worker on each node. Each sends LISTEN. Directly both fit, and run statements.
Through the nodes the two hubs take both places, and every statement of both waits for backend-wait and gets 53300.

Promise: P15. backends.md advises three for each node.
Cause: a lone LISTEN (canAnswer in internal/session/builtin.go) takes the limit's last place for the hub. Its node has not yet counted the other.
Control: both workers use one node.
Shows by chance.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE one LOGIN CONNECTION LIMIT 2", "CREATE ROLE two LOGIN CONNECTION LIMIT 2")

    def work(endpoints, user):
        workers = []
        for endpoint in endpoints:
            workers.append(endpoint.wire(user))
            workers[-1].query("LISTEN jobs")
        return [worker.query("SELECT 2").gist for worker in workers]

    nodes = [site.proxy(server, "--backend-wait", "5s") for _ in range(2)]
    same(work([server] * 2, "one"), work(nodes[:1] * 2 if CONTROL else nodes, "two"), "each worker's query")


main(case)
