"""A client has dropped its last temporary object. On its next backend `pg_my_temp_schema()` is 0, and a notice misses the schema in place of a table.

Control: the table stays.
"""

from rig import CONTROL, main, same


def play(endpoint):
    client = endpoint.wire()
    client.must("CREATE TEMP TABLE staging ()" + ("" if CONTROL else "; DROP TABLE staging"))
    client.must(";")  # answered once the backend is free again
    others = [endpoint.wire() for _ in range(8)]
    for other in others:
        other.must("BEGIN; SELECT 2")
    return client.must("SELECT pg_my_temp_schema() <> 0")


def case(site):
    server = site.postgres()
    same(play(server), play(site.proxy(server)))


main(case)
