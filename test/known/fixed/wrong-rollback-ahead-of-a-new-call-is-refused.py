"""In a failed transaction, "ROLLBACK; SELECT f()" succeeds, though f is unproved code that the node has not met and the client has a prepared statement.

Control: it has none.
"""

from rig import CONTROL, SYNC, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE q AS SELECT text 'SELECT 5' AS s",
        "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$DECLARE i int; BEGIN EXECUTE (SELECT s FROM q) INTO i; RETURN i; END$$",
    )

    def play(endpoint):
        client = endpoint.wire()
        if not CONTROL:
            client.send(Parse("SELECT 3", "s"), SYNC).read()
        client.must("BEGIN")
        client.query("SELECT 1/0")
        return client.query("ROLLBACK; SELECT f()").gist

    same(play(server), play(site.proxy(server)))


main(case)
