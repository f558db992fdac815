"""A migration waits for an open transaction that has inserted a row. That commits, and its client's next statement waits for the migration.

The statement reads another table. It waits for up to 30 s, and the client keeps a backend meanwhile. Directly it is answered at once.

Who meets it: plain use. A migration that locks a sequence, such as one that widens an ID to bigint, meets it with each transaction that is open.
Control: the migration leaves the sequence alone.
"""

from rig import CONTROL, Query, expect, main, until

PATIENCE = 60
WIDEN = ("" if CONTROL else "ALTER SEQUENCE orders_id_seq AS bigint; ") + "ALTER TABLE orders ALTER id TYPE bigint"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE orders (id serial, item text)", "CREATE TABLE countries (name text)")

    def is_answered(endpoint):
        client, migration = endpoint.wire(), server.wire()
        client.must("BEGIN")
        client.must("INSERT INTO orders (item) VALUES ('tea')")
        migration.send(Query(f"BEGIN; {WIDEN}"))
        until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted"))
        client.must("COMMIT")
        migration.read()
        answered = client.query("SELECT count(*) FROM countries", timeout=PATIENCE).ok
        migration.must("ROLLBACK")
        return answered

    if not is_answered(server):
        raise RuntimeError("a direct connection waits too")
    expect(is_answered(site.proxy(server, "--backend-wait", "10m")), f"a read of another table got no answer in {PATIENCE} s")


main(case)
