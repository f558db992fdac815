"""A transaction has run PREPARE on a table for which a migration waits: its COMMIT is not answered until the whole migration has ended.

Control: the PREPARE comes before the transaction.
"""

from rig import CONTROL, Query, main, same, until

PREPARE = "PREPARE q AS SELECT n FROM t"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")

    def play(endpoint):
        client, migrator = endpoint.wire(), server.wire()
        for statement in [PREPARE, "BEGIN", "EXECUTE q"] if CONTROL else ["BEGIN", PREPARE, "EXECUTE q"]:
            client.must(statement)
        migrator.send(Query("BEGIN; ALTER TABLE t ADD m int"))
        if not until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted")):
            raise RuntimeError("the migration does not wait")
        reply = client.query("COMMIT", timeout=10)
        migrator.read()
        migrator.must("ROLLBACK")
        return reply.gist

    same(play(server), play(site.proxy(server)), "COMMIT while the migration runs")


main(case)
