"""One client's slow row, a crypt() of high cost, holds its batch mates for seconds, and their own statement_timeout fails their quick rows.

Control: that row's cost is as low as the others'.
"""

import collections
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

INSERT = "INSERT INTO account (secret) VALUES (crypt($1, $2))"
CLIENTS = 64


def case(site):
    server = site.postgres()
    server.sql("CREATE EXTENSION pgcrypto", "CREATE TABLE account (secret text)")
    node = site.proxy(server)

    def insert(client, cost):
        return client.send(Parse(INSERT), Bind("password", f"$2a${cost:02}${'.' * 22}"), Execute(), SYNC)

    def play(endpoint):
        slow, others, locker = endpoint.wire(), [endpoint.wire() for _ in range(CLIENTS)], server.wire()
        for client in others:
            client.must("SET statement_timeout = '2s'")
            insert(client, 4).read()
        locker.must("BEGIN; LOCK account")  # so that the rows arrive together
        for client in [*others[: CLIENTS // 2], slow, *others[CLIENTS // 2 :]]:
            insert(client, 16 if client is slow and not CONTROL else 4)
        time.sleep(0.2)
        locker.must("COMMIT")
        errors = collections.Counter(reply.code or reply.end for reply in (client.read() for client in others) if not reply.ok)
        if not (reply := slow.read(timeout=40)).ok:
            raise RuntimeError(f"the slow row got {reply}")
        for client in others:
            client.close()
        return dict(errors)

    if errors := play(server):
        raise RuntimeError(f"direct clients got {errors}")
    for _ in range(3):
        errors = play(node)
        expect(not errors, f"{CLIENTS} rows of a millisecond each got {errors}; direct, all succeed")


main(case)
