"""A transaction's later statement makes a temporary table that hides the type of a function's variable. If the backend has compiled that for another client, the call gets 0A000.

Control: the table is made by the first statement.
"""

from rig import CONTROL, main, same

CALL = "SELECT pass(12345678901234567.89)"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE work (v float8)",
        "CREATE FUNCTION pass(n numeric) RETURNS text LANGUAGE plpgsql AS 'DECLARE x work.v%TYPE := n; BEGIN RETURN x; END'",
    )

    def answer(endpoint):
        first, second = endpoint.wire(), endpoint.wire()
        first.must(CALL)
        first.must(";")  # answered once the backend is free again
        for statement in ("BEGIN", *["SELECT 2"] * (not CONTROL), "CREATE TEMP TABLE work (v numeric) ON COMMIT DROP"):
            second.must(statement)
        return second.query(CALL).gist

    same(answer(server), answer(site.proxy(server)))


main(case)
