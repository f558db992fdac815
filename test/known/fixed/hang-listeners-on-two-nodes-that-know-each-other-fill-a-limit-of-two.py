"""Two nodes have counted each other. A role has CONNECTION LIMIT 2, and one worker on each node. Each sends LISTEN, and must then get to run statements.

Control: both workers use one node.
Found by a model that read an earlier fix.
"""

from rig import CONTROL, main, same, until

SHARES = """SELECT count(*) > 1 AND max(n) - min(n) < 3 AND min(n) > 3
FROM (SELECT substring(application_name FROM 'claims (\\d+)')::int FROM pg_stat_activity) claims (n) WHERE n > 0"""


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
    assert until(lambda: server.value(SHARES) == "t", 60)
    same(work([server] * 2, "one"), work(nodes[:1] * 2 if CONTROL else nodes, "two"), "each worker's query")


main(case)
