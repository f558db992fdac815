"""A partial unique index begins at a time, and an insert names it by ON CONFLICT (k) WHERE at >= '2024-01-01'. In Tokyo that literal is
before the index begins, so directly a client there always gets 42P10. Through a node its row is stored, once a client in UTC has sent
the same text.

Who meets it: contrived. It takes clients in two zones, and a literal without an offset in the conflict target.
Control: the first client is in Tokyo too.
"""

from rig import CONTROL, main, same

INSERT = "INSERT INTO t VALUES ($1, $2) ON CONFLICT (k) WHERE at >= '2024-01-01' DO NOTHING"


def answers(endpoint, key):
    first, second = endpoint.wire(TimeZone="Asia/Tokyo" if CONTROL else "UTC"), endpoint.wire(TimeZone="Asia/Tokyo")
    return [client.execute(INSERT, key + i, "2025-01-01 00:00+00").gist for i, client in enumerate([first, first, first, second])]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (k int, at timestamptz)", "CREATE UNIQUE INDEX ON t (k) WHERE at >= '2024-01-01 00:00+00'")
    same(answers(server, 10)[-1], answers(site.proxy(server), 20)[-1], "the answer in Tokyo")


main(case)
