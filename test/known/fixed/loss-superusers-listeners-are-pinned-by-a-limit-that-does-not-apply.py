"""A superuser listens in a database that has CONNECTION LIMIT 1, as set to keep others out. The server applies no limit to a superuser.
But each listener now pins a backend. Past the cap on pins, LISTEN waits for backend-wait, succeeds, and then the session is ended. A limit on the superuser's role does the same.

Promise: P15, and sessions.md's "A role's listeners share one backend".
Cause: pool.HasOnePlace (internal/upstream/pool/plenty.go) takes rights.Limits() without regard to rolsuper; session.listensAlone follows it.
Control: no limit.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(f"CREATE DATABASE d CONNECTION LIMIT {-1 if CONTROL else 1}")

    def listen(endpoint):
        clients = [endpoint.wire(database="d") for _ in range(6)]
        for client in clients:
            client.query("LISTEN jobs")
        server.sql("NOTIFY jobs", database="d")
        return [(reply.end, reply.code) for reply in (client.read(upto="A") for client in clients)]

    same(listen(server), listen(site.proxy(server, "--max-backends", 10, "--backend-wait", "5s")), "what each listener gets")


main(case)
