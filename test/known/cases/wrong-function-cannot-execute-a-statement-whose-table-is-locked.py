"""A function's dynamic SQL executes a statement that its client prepared in an earlier transaction, while a migration has its table.

It gets 26000, where directly it waits. Control: the table is not locked.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE users (name text); CREATE TABLE reports AS SELECT 'EXECUTE names' AS query",
        "CREATE FUNCTION report() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (TABLE reports); END'",
    )

    def answer(endpoint):
        client, migration = endpoint.wire(), server.wire()
        client.must("SET lock_timeout = 200; PREPARE names AS TABLE users")
        migration.must("BEGIN" if CONTROL else "BEGIN; LOCK users")
        code = client.query("SELECT report()").code
        migration.must("ROLLBACK")
        return code

    same(answer(server), answer(site.proxy(server)))


main(case)
