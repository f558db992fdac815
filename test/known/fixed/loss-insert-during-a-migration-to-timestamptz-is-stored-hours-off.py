"""A migration changes a column from timestamp to timestamptz. Each insert that was described while it ran was stored four hours off.

Control: the migration has committed before the clients send their Parse.
Found by a model testing real clients.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Describe, Execute, Parse, Query, main, same, until

INSERT = "INSERT INTO visits (at) VALUES ($1) RETURNING id"
NOON = "2026-06-01T12:00:00.000Z"


def case(site):
    server = site.postgres(timezone="America/New_York")

    def stored(endpoint):
        server.sql("DROP TABLE IF EXISTS visits", "CREATE TABLE visits (id serial PRIMARY KEY, at timestamp)")
        ends = [FLUSH, SYNC] * 3  # postgres.js sends the first, and lib/pq the second
        clients, migrator = [endpoint.wire() for _ in ends], server.wire()

        def insert(may_be_refused=False):
            for client, end in zip(clients, ends):
                client.send(Parse(INSERT), Describe("S"), end)
            for client, end in zip(clients, ends):
                client.read("T" if end == FLUSH else "Z")
                client.send(Bind(NOON), Execute(), SYNC)
            replies = [reply for client in clients if (reply := client.read()).code != "0A000" or not may_be_refused]
            same([["INSERT 0 1"]] * len(replies), [reply.tags for reply in replies])
            return len(replies)

        confirmed = insert()
        # The sleep stands for the rewriting of a large table.
        migrator.send(Query("ALTER TABLE visits ALTER at TYPE timestamptz USING at AT TIME ZONE 'UTC'; SELECT pg_sleep(2)"))
        if CONTROL:
            migrator.read()
        elif not until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'")):
            raise RuntimeError("the migration did not begin")
        confirmed += insert(may_be_refused=endpoint is not server and not CONTROL)  # a clear refusal would do, once
        confirmed += insert()
        rows = server.sql("SELECT at AT TIME ZONE 'UTC' FROM visits")
        same(confirmed, len(rows), "the number of rows")
        return sorted(set(rows))

    same(stored(server), stored(site.proxy(server)), f"times in UTC of the confirmed inserts of {NOON}")


main(case)
