"""A prepared statement has a literal time, and the client has since changed its zone. A change of search_path is rolled back to a savepoint.

The statement never ran under the other path, so the literal keeps its time. Control: the transaction runs SELECT 1 instead.
"""

from rig import CONTROL, main, same

WAYS = ("SAVEPOINT a; SET LOCAL search_path = tenant; ROLLBACK TO a",)


def case(site):
    server = site.postgres(timezone="UTC", autovacuum="off")
    server.sql("CREATE SCHEMA tenant")

    def run(endpoint, way):
        client, other = endpoint.wire(), endpoint.wire()
        prepare = "PREPARE p AS SELECT extract(epoch FROM '2020-01-02 03:00'::timestamptz)"
        for step in (prepare, "EXECUTE p", "SET timezone = 'Asia/Tokyo'", "BEGIN", "SELECT 1" if CONTROL else way):
            client.must(step)
            other.must("BEGIN; SELECT 3; COMMIT")
        return client.must("EXECUTE p")

    node = site.proxy(server)
    for way in WAYS:
        same(run(server, way), run(node, way), way)


main(case)
