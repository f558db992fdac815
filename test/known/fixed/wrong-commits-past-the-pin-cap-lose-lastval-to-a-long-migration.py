"""Clients commit while a migration waits for their sequence, and then locks it for over 5 s. Those that get no pin lose lastval(), with 55000.

Control: the migration alters another sequence.
"""

from rig import CONTROL, Query, expect, main, until

CLIENTS = 17


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (id serial, n int)", "CREATE SEQUENCE other")
    node = site.proxy(server, "--max-backends", 24)

    def play(endpoint):
        clients = [endpoint.wire() for _ in range(CLIENTS)]
        ids = []
        for client in clients:
            client.must("BEGIN")
            ids.append(client.must("INSERT INTO t (n) VALUES (1) RETURNING id"))
        migration = server.wire().send(Query(f"ALTER SEQUENCE {'other' if CONTROL else 't_id_seq'} AS bigint; SELECT pg_sleep(9)"))
        CONTROL or until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted"))
        for client in clients:
            client.send(Query("COMMIT"))
        for client in clients:
            expect(client.read().ok, "a commit failed")
        migration.read()
        replies = [client.query("SELECT lastval()") for client in clients]
        return [reply.code or reply.rows for reply, own in zip(replies, ids) if reply.rows != own]

    if play(server):
        raise RuntimeError("wrong directly")
    wrong = play(node)
    expect(not wrong, f"{len(wrong)} of {CLIENTS} clients did not get their IDs: {wrong}")


main(case)
