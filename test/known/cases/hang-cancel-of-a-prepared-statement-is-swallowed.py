"""A prepared UPDATE waits for a table's lock, and its client cancels it. It goes on waiting, and is committed when the lock is gone.

The statement has a string in its text, and its client has changed TimeZone since the Parse, as one that serves users in several zones does.
statement_timeout takes twice its time in the same way. So it is for an EXECUTE behind DDL in one Query, and for a client's first unproved call.

Who meets it: plain use, with a driver that keeps prepared statements, behind a migration or any other exclusive lock.
Control: the client changes work_mem, not TimeZone.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same, until

PATIENCE = 5


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE orders (state text)")

    def outcome(endpoint):
        client, migration = endpoint.wire(), server.wire()
        migration.must("TRUNCATE orders; INSERT INTO orders VALUES ('new')")
        client.send(Parse("UPDATE orders SET state = 'void'", "void"), SYNC).read()
        client.must("SET work_mem = '8MB'" if CONTROL else "SET TimeZone = 'Asia/Tokyo'")
        migration.must("BEGIN; LOCK orders")
        client.send(Bind(statement="void"), Execute(), SYNC)
        until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted"))
        client.cancel()
        reply = client.read(timeout=PATIENCE)
        migration.must("COMMIT")
        if reply.end == "silent":
            client.read()
        return reply.code or f"no answer in {PATIENCE} s", server.value("TABLE orders")

    same(outcome(server), outcome(site.proxy(server)), "answer to the cancel, and the row afterwards")


main(case)
