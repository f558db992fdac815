"""With more busy roles than the pool's window holds, some got turn after turn while others waited 30 s and got 53000.

Each role has one reader and one writer. A round ends when every client has had an answer, and is counted in logins, not in seconds.

Control: there are 40 roles, so all queues fit into the window.
"""

import re
import selectors

from rig import CONTROL, Query, expect, main

ROLES, ROUNDS = 40 if CONTROL else 130, 2
TEXTS = "SELECT 2", "INSERT INTO t VALUES (1)"
MOST = 3 * ROLES  # a role may need a backend of each of two kinds, and a few get a second turn


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)", "GRANT ALL ON t TO public", *(f"CREATE ROLE r{n} LOGIN" for n in range(ROLES)))
    node = site.proxy(server, "--max-backends", 16)
    clients = {node.wire(f"r{n}"): Query(text) for n in range(ROLES) for text in TEXTS}
    ready = selectors.DefaultSelector()
    for client, query in clients.items():
        ready.register(client.socket, selectors.EVENT_READ, client)
        client.send(query)

    def logins():
        return int(float(re.search(r'^pgcarpool_backend_dials_total{.*outcome="opened".*} (\S+)', node.get("/metrics")[1], re.MULTILINE)[1]))

    rounds = []
    for _ in range(ROUNDS):
        waiting, before = set(clients), logins()
        while waiting:
            for key, _ in ready.select():
                reply = key.data.read()
                expect(reply.ok, f"a client got {reply}, with {len(waiting)} unanswered")
                waiting.discard(key.data)
                key.data.send(clients[key.data])
        rounds.append(logins() - before)
    told = f"rounds of {len(clients)} clients took {rounds} logins"
    expect(max(rounds) <= MOST, told)
    return told


main(case)
