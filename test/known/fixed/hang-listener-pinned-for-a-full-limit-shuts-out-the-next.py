"""A role has CONNECTION LIMIT 2 and two workers. While the first is in a transaction, the second listens in one, and is pinned.
The first commits, and sends a lone LISTEN. Both must then get to run statements.

Control: the first commits before the second listens.
Found by a model that read an earlier fix.
"""

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE one LOGIN CONNECTION LIMIT 2", "CREATE ROLE two LOGIN CONNECTION LIMIT 2")

    def work(endpoint, user):
        first, second = endpoint.wire(user), endpoint.wire(user)
        first.must("BEGIN; SELECT 2" + ("; COMMIT" if CONTROL else ""))
        early = second.send(Query("BEGIN; LISTEN jobs; COMMIT")).read(timeout=1.5)
        first.must("COMMIT")
        if early.end == "silent":
            second.read()
        first.must("LISTEN jobs")
        return [worker.query("SELECT 2").gist for worker in (first, second)]

    same(work(server, "one"), work(site.proxy(server, "--backend-wait", "4s"), "two"), "each worker's query")


main(case)
