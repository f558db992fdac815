"""Another session's migration to timestamptz comes behind a flushed Parse. The client's batch then begins with SET ROLE, a new search_path or some unrelated DDL,
and goes on to its Binds. Their rows are confirmed, and stored four hours off. The released program has this too: the fix leaves these batches out.

Control: the migration has committed before the Parse.
Found by a model testing the fixes for migrations.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Describe, Execute, Parse, Query, expect, main, same, until

INSERT, NOON = "INSERT INTO visits (at) VALUES ($1)", "2026-06-01T12:00:00Z"
MIGRATE = "ALTER TABLE visits ALTER at TYPE timestamptz USING at AT TIME ZONE 'UTC'"
FIRST = "SET ROLE app", "SELECT set_config('search_path', 'public', true)", "CREATE TABLE IF NOT EXISTS other (k int)"
BEGUN = "SELECT FROM pg_locks WHERE NOT granted UNION ALL SELECT FROM pg_attribute WHERE attrelid = 'visits'::regclass AND atttypid = 1184"


def case(site):
    server = site.postgres(timezone="America/New_York", fsync="off")
    server.sql("CREATE ROLE app")

    def stored(endpoint, first):
        server.sql("DROP TABLE IF EXISTS visits", "CREATE TABLE visits (at timestamp)", "GRANT ALL ON visits TO app")
        client, migrator = endpoint.wire(), server.wire()
        assert client.execute(INSERT, NOON).ok
        if CONTROL:
            migrator.must(MIGRATE)
        client.send(Parse(INSERT, "visit"), Describe("S", "visit"), FLUSH).read("n")
        migrator.send(Query("SELECT" if CONTROL else MIGRATE))
        assert until(lambda: server.sql(BEGUN))
        reply = client.send(Parse(first), Bind(), Execute(), Bind(NOON, statement="visit"), Execute(), SYNC).read()
        assert migrator.read().ok and (reply.ok or reply.code == "0A000"), reply
        if not reply.ok:  # a clear refusal would do, once
            expect((again := client.execute(INSERT, NOON)).ok, f"the next try gets {again}")
        return server.sql("SELECT at AT TIME ZONE 'UTC', count(*) FROM visits GROUP BY 1")

    node = site.proxy(server)
    same(*({first: stored(endpoint, first) for first in FIRST} for endpoint in (server, node)), f"times in UTC of the confirmed inserts of {NOON}")


main(case)
