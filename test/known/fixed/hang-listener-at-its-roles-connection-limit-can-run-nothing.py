"""A worker whose role has CONNECTION LIMIT 1 listens and then fetches its jobs, on its one connection. After LISTEN, every statement fails with 53300, for good.

The shared listening backend takes the role's only connection, and the client's own statements need a second. LISTEN succeeds, so nothing warns of it.
A limit of 1 is a usual way to keep a worker single. The manual says that the limit counts backends, but not that one client can need two.

Promise: P15 and P29; sessions.md says that LISTEN follows the client.
Cause: internal/session/notify/feed.go, Hub.feed, logs in as the client's role whatever its limit, and listen.go has no way to listen on the client's own backend.
Who meets it: plain use, with such a role.
Control: the limit is 2.

"""

from rig import CONTROL, main, same


def work(endpoint, user):
    client = endpoint.wire(user=user)
    client.must("LISTEN jobs")
    return [client.query("SELECT count(*) FROM job", timeout=40).gist for _ in range(3)]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE job (id int)", "GRANT ALL ON job TO PUBLIC")
    for role in "direct", "worker":
        server.sql(f"CREATE ROLE {role} LOGIN CONNECTION LIMIT {2 if CONTROL else 1}")
    same(work(server, "direct"), work(site.proxy(server), "worker"), "three reads")


main(case)
