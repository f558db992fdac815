"""One client inserts 1,000 rows into a table whose `smallint` ID has `CACHE 50`. All are stored, since its flushes keep their cache.

Control: `CACHE 1`.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def outcome(endpoint, table):
        server.sql(f"CREATE TABLE {table} (id smallint GENERATED ALWAYS AS IDENTITY (CACHE {1 if CONTROL else 50}), v int)")
        client = endpoint.wire()
        replies = [client.query(f"INSERT INTO {table} (v) VALUES (1) RETURNING id") for _ in range(1000)]
        return sum(reply.ok for reply in replies), {reply.code for reply in replies if reply.code}

    same(outcome(server, "direct"), outcome(site.proxy(server), "proxied"), "rows stored, and errors")


main(case)
