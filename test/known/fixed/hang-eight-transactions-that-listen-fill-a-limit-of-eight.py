"""A role has CONNECTION LIMIT 8 and as many clients. All listen in a transaction, and commit together. The limit has no place for a shared listener.

They must go on as they would directly. A rule that pins listeners only under smaller limits ends their sessions after the commit.

Control: the limit is 9.
"""

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres()
    server.sql(f"CREATE ROLE app LOGIN CONNECTION LIMIT {9 if CONTROL else 8}")
    node = site.proxy(server, "--max-backends", 24, "--backend-wait", "20s")
    clients = [node.wire("app") for _ in range(8)]
    for client in clients:
        client.must("BEGIN; LISTEN jobs")
    for client in clients:
        client.send(Query("COMMIT"))
    replies = [client.read() for client in clients] + [client.query("SELECT 2") for client in clients]
    expect(all(reply.ok for reply in replies), f"the commits and the next statements got {replies}")


main(case)
