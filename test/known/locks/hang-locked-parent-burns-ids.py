"""While a foreign key's parent table is locked for a few seconds, each waiting insert uses up hundreds of IDs, until the sequence runs out.

Control: the table itself is locked, not its parent.
"""

import collections
import time

from rig import CONTROL, Query, expect, main

CLIENTS = 100
INSERT = "INSERT INTO line (invoice) VALUES (1)"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE invoice (id int PRIMARY KEY)",
        "INSERT INTO invoice VALUES (1)",
        "CREATE TABLE line (id smallserial PRIMARY KEY, invoice int REFERENCES invoice)",
    )
    node = site.proxy(server)

    def play(endpoint):
        clients, locker = [endpoint.wire() for _ in range(CLIENTS)], server.wire()
        clients[0].must(INSERT)
        before = int(server.value("SELECT last_value FROM line_id_seq"))
        locker.must(f"BEGIN; LOCK {'line' if CONTROL else 'invoice'}")
        for client in clients:
            client.send(Query(INSERT))
        time.sleep(15)
        locker.must("COMMIT")
        errors = collections.Counter(reply.code or reply.end for reply in (client.read() for client in clients) if not reply.ok)
        for client in clients:
            client.close()
        return int(server.value("SELECT last_value FROM line_id_seq")) - before, dict(errors)

    if (direct := play(server)) != (CLIENTS, {}):
        raise RuntimeError(f"direct: {direct}")
    drawn, errors = play(node)
    expect(drawn <= 10 * CLIENTS and not errors, f"{CLIENTS} inserts drew {drawn} IDs and got the errors {errors}; direct, {CLIENTS} and none")


main(case)
