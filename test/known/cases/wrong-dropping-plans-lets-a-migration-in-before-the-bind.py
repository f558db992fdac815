"""A query that calls a PL/pgSQL function fails with 0A000 under a migration, where directly the migration waits for it.

A Parse locks its tables until the Sync, so nothing can change the result before the Bind. If the backend has function plans of
another client, the node sends DISCARD PLANS and a Sync of its own between the two, which frees the locks. The waiting ALTER
TABLE gets in, and the Bind fails with "cached plan must not change result type". Shown for Parse, Describe and Flush (asyncpg,
postgres.js), and for two Parses ahead of a Bind with no Flush at all. The campaign's `migrations` twice got the same error for one plain
Parse, Bind, Execute and Sync, on a table whose default calls a function.

Who meets it: an ordinary fault (a migration), with any statement that runs a function, trigger or such a default.
Control: no other client has called the function, so there are no plans to drop.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Describe, Execute, Parse, Query, main, same, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE FUNCTION price(cents int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN cents * 2; END'")

    def await_waiters(count):
        if not until(lambda: int(server.value("SELECT count(*) FROM pg_locks WHERE NOT granted")) == count):
            raise RuntimeError(f"there are not {count} sessions that wait")

    def play(endpoint, table, flushes):
        server.sql(f"CREATE TABLE {table} (id int, cents int); INSERT INTO {table} VALUES (1, 50)")
        sql, migration = f"SELECT price(id), * FROM {table} WHERE id = $1", Query(f"ALTER TABLE {table} ALTER cents TYPE bigint")
        client, other, earlier, migrator = endpoint.wire(), endpoint.wire(), server.wire(), server.wire()
        for _ in range(3):
            client.execute(sql, 1)
            if not CONTROL:
                other.execute(sql, 1)
        if flushes:
            client.send(Parse(sql), Describe("S"), FLUSH).read(upto="T")
            migrator.send(migration)
            await_waiters(1)
            client.send(Bind(1), Execute(), SYNC)
        else:
            earlier.must(f"BEGIN; LOCK {table}")
            client.send(Parse("SELECT 5", "five"), Parse(sql), Bind(1), Execute(), SYNC)
            await_waiters(1)
            migrator.send(migration)
            await_waiters(2)
            earlier.must("COMMIT")
        reply = client.read()
        migrator.read()
        return reply.gist

    same([play(server, "one", True), play(server, "two", False)], [play(node, "three", True), play(node, "four", False)])


main(case)
