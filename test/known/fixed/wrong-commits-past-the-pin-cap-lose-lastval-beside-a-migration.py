"""Past the cap on pins, clients that commit while a migration waits for their sequence lose lastval() and currval(): 55000, where directly they get their IDs.

Seventeen transactions have each inserted a row. ALTER SEQUENCE waits for them, and takes 0.3 s once it has its lock. Each commits and asks for its ID, as
PDO's lastInsertId() does. Their rows are stored, and the IDs are gone for good. New: the released program waits for the lock, and is right.

Who meets it: an ordinary migration (ALTER SEQUENCE, a serial widened to bigint) under load.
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
        migration = server.wire().send(Query(f"ALTER SEQUENCE {'other' if CONTROL else 't_id_seq'} AS bigint; SELECT pg_sleep(0.3)"))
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
