"""A role has CONNECTION LIMIT 3 and four clients, which should share its backends. Three have listened in a transaction, and commit together.

Each keeps its backend until the shared one listens, for which the limit has no place. After backend-wait a session is ended, although it has committed.
Directly the fourth could not have connected.

Control: there is no fourth.
"""

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN CONNECTION LIMIT 3")
    node = site.proxy(server, "--max-backends", 24, "--backend-wait", "5s")
    clients = [node.wire("app") for _ in range(3 if CONTROL else 4)]
    for client in clients[:3]:
        client.must("BEGIN; LISTEN jobs")
    for client in clients[:3]:
        client.send(Query("COMMIT"))
    replies = [client.read() for client in clients[:3]] + [client.query("SELECT 2") for client in clients[:3]]
    expect(all(reply.ok for reply in replies), f"the commits and the next statements got {replies}")


main(case)
