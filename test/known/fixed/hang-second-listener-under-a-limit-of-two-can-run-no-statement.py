"""Two nodes, and a role with CONNECTION LIMIT 2. Two workers start one after the other on one node; each connects and sends LISTEN. Directly both fit.
The first is then the login's only client, so it pins a backend. The second goes to the hub, which takes the other place.
So each statement of the second waits for backend-wait and gets 53300, for as long as the first listens.

Promise: P15; backends.md, "its clients share the backends that it gets".
Cause: pool.HasOnePlace now needs members.Len() == 1, but a carry.Listening pin (internal/session/unshared.go) is never given up to the hub
when others come, and a lone LISTEN (builtin.go, canAnswer) takes the hub's place without asking whether that is the last.
Control: both connect before either listens.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE one LOGIN CONNECTION LIMIT 2", "CREATE ROLE two LOGIN CONNECTION LIMIT 2")

    def work(endpoint, user):
        first = endpoint.wire(user)
        second = endpoint.wire(user) if CONTROL else None
        first.must("LISTEN jobs")
        second = second or endpoint.wire(user)
        second.must("LISTEN jobs")
        return [worker.query("SELECT 2").gist for worker in (first, second)]

    node = [site.proxy(server, "--backend-wait", "10s") for _ in range(2)][-1]  # the last has seen the other
    same(work(server, "one"), work(node, "two"), "each worker's query")


main(case)
