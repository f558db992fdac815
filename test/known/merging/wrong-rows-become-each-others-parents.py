"""Two clients insert rows that name each other as parent while old rows with those IDs are being deleted: both are stored; direct, neither.

Control: the delete has committed before the rows are sent.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

INSERT = "INSERT INTO folder (id, parent) VALUES ($1, $2)"
ROWS = [*((number, None) for number in range(10, 20)), (1, 2), (2, 1)]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE folder (id int PRIMARY KEY, parent int REFERENCES folder)")
    node = site.proxy(server)

    def play(endpoint):
        clients, cleaner, circles = [endpoint.wire() for _ in ROWS], server.wire(), 0
        for _ in range(50):
            cleaner.must("DELETE FROM folder")
            if not (clients[0].execute(INSERT, 1, None).ok and clients[0].execute(INSERT, 2, None).ok):
                raise RuntimeError("the old rows were not stored")
            cleaner.must("BEGIN; DELETE FROM folder")
            if CONTROL:
                cleaner.must("COMMIT AND CHAIN")
            for client, row in zip(clients, ROWS):
                client.send(Parse(INSERT), Bind(*row), Execute(), SYNC)
            time.sleep(0.012)
            cleaner.must("COMMIT")
            for client in clients:
                client.read()
            circles += bool(cleaner.must("SELECT FROM folder WHERE parent IS NOT NULL"))
        return circles

    direct, proxied = play(server), play(node)
    expect(direct == proxied == 0, f"in 50 rounds the circle was stored {direct} times direct, and {proxied} times through the proxy")


main(case)
