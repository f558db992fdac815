"""A row draws twice from one sequence: for a default such as 'T' || nextval(..), and then for an ID that the insert gives as nextval(..).
Directly lastval() is that ID. In a batch the two draws change places, and lastval() is the number in the default.

Who meets it: contrived.
Control: the ID is left to a default too.
"""

import signal

from rig import CONTROL, Query, expect, main

INSERT = "INSERT INTO ticket (seat) VALUES (1) RETURNING id" if CONTROL else "INSERT INTO ticket (seat, id) VALUES (1, nextval('numbers')) RETURNING id"
CLIENTS, ROUNDS = 30, 5


def case(site):
    server = site.postgres()
    server.sql("CREATE SEQUENCE numbers", "CREATE TABLE ticket (code text DEFAULT 'T' || nextval('numbers'), id bigint DEFAULT nextval('numbers'), seat int)")
    node = site.proxy(server)
    for endpoint, name in ((server, "directly"), (node, "through the node")):
        clients = [endpoint.wire() for _ in range(CLIENTS)]
        for _ in range(ROUNDS):
            node.signal(signal.SIGSTOP)  # so that the rows arrive together
            for client in clients:
                client.send(Query(INSERT))
            node.signal(signal.SIGCONT)
            for client, ids in [(client, client.read().rows) for client in clients]:
                last = client.must("SELECT lastval()")
                expect(last == ids, f"{name}, the row's ID is {ids[0][0]} and lastval() gives {last[0][0]}")


main(case)
