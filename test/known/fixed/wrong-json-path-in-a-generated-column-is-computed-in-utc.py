"""A generated column takes the time of day from a JSON document, by jsonb_path_query_first(doc, '$.at.time_tz()'). Directly a client in Tokyo stores
08:00:00+09:00. Through a node it stores 23:00:00+00:00.

Who meets it: contrived; 17 or later.
Control: the client is in UTC.
"""

from rig import CONTROL, Skip, main, same


def case(site):
    if site.version < 17:
        raise Skip(".time_tz() is new in 17")
    server = site.postgres()
    server.sql("CREATE TABLE t (doc jsonb, at jsonb GENERATED ALWAYS AS (jsonb_path_query_first(doc, '$.at.time_tz()')) STORED)")

    def stored(endpoint):
        client = endpoint.wire(TimeZone="UTC" if CONTROL else "Asia/Tokyo")
        return client.execute("INSERT INTO t VALUES ($1)", '{"at": "2020-01-01 23:00:00+00:00"}').gist, server.sql("DELETE FROM t RETURNING at")

    same(stored(server), stored(site.proxy(server)), "the answer and the stored value")


main(case)
