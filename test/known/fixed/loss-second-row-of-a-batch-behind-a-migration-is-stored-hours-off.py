"""A migration to timestamptz comes between a flushed Parse and three Binds under one Sync. The later rows were stored four hours off.

Control: the migration has committed before the Parse.
Found by a model testing the fixes for migrations.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Describe, Execute, Parse, Query, expect, main, same, until

INSERT, NOON = "INSERT INTO visits (at) VALUES ($1)", "2026-06-01T12:00:00Z"
MIGRATE = "ALTER TABLE visits ALTER at TYPE timestamptz USING at AT TIME ZONE 'UTC'"


def case(site):
    server = site.postgres(timezone="America/New_York", fsync="off")

    def stored(endpoint):
        server.sql("DROP TABLE IF EXISTS visits", "CREATE TABLE visits (id serial PRIMARY KEY, at timestamp)")
        client, migrator = endpoint.wire(), server.wire()
        assert client.execute(INSERT, NOON).ok
        if CONTROL:
            migrator.must(MIGRATE)
        client.send(Parse(INSERT), Describe("S"), FLUSH).read("n")
        migrator.send(Query("SELECT" if CONTROL else MIGRATE))
        assert until(
            lambda: server.sql(
                "SELECT FROM pg_locks WHERE NOT granted UNION ALL SELECT FROM pg_attribute WHERE attrelid = 'visits'::regclass AND atttypid = 1184"
            )
        )
        reply = client.send(*[Bind(NOON), Execute()] * 3, SYNC).read()
        assert migrator.read().ok and (reply.ok or reply.code == "0A000"), reply
        if not reply.ok:  # a clear refusal would do, once
            expect((again := client.send(Parse(INSERT), *[Bind(NOON), Execute()] * 3, SYNC).read()).ok, f"the next try gets {again}")
        return server.sql("SELECT at AT TIME ZONE 'UTC', count(*) FROM visits GROUP BY 1")

    same(stored(server), stored(site.proxy(server)), f"times in UTC of the confirmed inserts of {NOON}")


main(case)
