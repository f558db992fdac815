"""A migration adds two columns, in two steps. An unnamed `INSERT .. RETURNING *` came between them, and got 0A000, "cached plan must not change result type".
Directly its Parse holds the table's lock to the end.

Control: the second step only adds an index.
Found by a model testing merged reads and shared plans.
"""

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, Query, expect, main, same, until

INSERT = Parse("INSERT INTO users (name) VALUES ($1) RETURNING *") + Bind("Ann") + Describe() + Execute() + SYNC


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE users (id serial PRIMARY KEY, name text)",
        "CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.name := lower(NEW.name); RETURN NEW; END$$",
        "CREATE TRIGGER tidy BEFORE INSERT ON users FOR EACH ROW EXECUTE FUNCTION tidy()",
    )
    migration, numbers = server.wire(), iter(range(100))

    def once(endpoint):
        one, other = endpoint.wire(), endpoint.wire()
        for client in (one, other) * 4:
            client.must("BEGIN")
            expect(client.send(INSERT).read().ok, "an insert failed")
            client.must("COMMIT")
        migration.must(f"BEGIN; ALTER TABLE users ADD column_{next(numbers)} int")
        one.must("BEGIN")
        one.send(INSERT)
        until(lambda: server.value("SELECT count(*) FROM pg_locks WHERE NOT granted") != "0")
        migration.send(Query("COMMIT"), Query("CREATE INDEX ON users (name)" if CONTROL else f"ALTER TABLE users ADD column_{next(numbers)} int"))
        reply = one.read()
        one.must("COMMIT")
        expect(migration.read().ok and migration.read().ok, "the migration failed")
        return reply.tags, reply.code

    same([once(server)] * 3, [once(site.proxy(server)) for _ in range(3)], "the insert")


main(case)
