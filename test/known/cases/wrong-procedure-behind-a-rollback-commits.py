"""In a failed transaction, the query `ROLLBACK; CALL p()` runs p as a statement of its own, so its COMMIT works. Directly it gets 2D000 and stores nothing.

If p fails later, what it did before its COMMIT stays, where directly the whole query stores nothing. A DO block is the same.

Who meets it: contrived. The query always fails directly, so only code that was written against a node has it.
Control: the transaction has not failed.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE step (n int)",
        "CREATE PROCEDURE advance() LANGUAGE plpgsql AS $$BEGIN INSERT INTO step VALUES (1); COMMIT; INSERT INTO step VALUES (2); END$$",
    )

    def outcome(endpoint):
        server.sql("TRUNCATE step")
        client = endpoint.wire()
        client.query("BEGIN; SELECT 1" if CONTROL else "BEGIN; SELECT 1/0")
        return client.query("ROLLBACK; CALL advance()").gist, server.sql("SELECT n FROM step")

    same(outcome(server), outcome(site.proxy(server)), "the answer and the stored rows")


main(case)
