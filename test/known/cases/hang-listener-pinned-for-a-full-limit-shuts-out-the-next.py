"""One node, a role with CONNECTION LIMIT 2, two workers. While the first is in a transaction, the second sends LISTEN in one, as psycopg does by default.
The first commits, and sends a lone LISTEN. From then on each of its statements waits for backend-wait and gets 53300. Directly both fit.

Promise: P15; backends.md, "its clients share the backends that it gets".
Cause: hubIsShutOut (internal/session/unshared.go) pins the second for as long as it has a channel, though the limit was full only for a moment.
The first's lone LISTEN then gives the last place to the hub, and the pin is not given up to that.
Control: the first commits before the second listens.
Shows by chance.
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
