"""One client inserts 1,000 rows, each between BEGIN and COMMIT, into a table whose `smallint` ID has `CACHE 50`. Directly the IDs are 1 to 1,000.
Through a node they are 1, 51, 101 and so on, until every insert fails with 2200H.

Merged rows lose a cache likewise whenever another backend or node has drawn in between.
Control: `CACHE 1`.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def outcome(endpoint, table):
        server.sql(f"CREATE TABLE {table} (id smallint GENERATED ALWAYS AS IDENTITY (CACHE {1 if CONTROL else 50}), v int)")
        client = endpoint.wire()
        replies = [client.query(f"BEGIN; INSERT INTO {table} (v) VALUES (1); SELECT 1; COMMIT") for _ in range(1000)]
        return sum(reply.ok for reply in replies), {reply.code for reply in replies if reply.code}

    same(outcome(server, "direct"), outcome(site.proxy(server), "proxied"), "rows stored, and errors")


main(case)
