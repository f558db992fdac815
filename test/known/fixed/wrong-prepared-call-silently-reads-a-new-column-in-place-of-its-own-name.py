"""After ADD COLUMN, a prepared SELECT * FROM f() succeeds with wrong values or rows.

The text has a name that the new column captures: here the alias in to_json(item). The server's statement keeps its meaning.
The node's copy is parsed anew, gets its old columns back, and returns NULL for the JSON with no error. An outer query's column
that is named in a subquery over f() is captured likewise, and rows go missing.

Control: the new column has another name. The node may refuse the other with 0A000.
"""

from rig import CONTROL, SYNC, Bind, Close, Describe, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)")
    server.sql("CREATE FUNCTION f() RETURNS SETOF t LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT * FROM t; END'")
    clients = [server.wire(), site.proxy(server).wire()]

    def use(client):
        return client.send(Bind(statement="s"), Execute(), SYNC).read().gist

    def prepare_and_use(client):
        client.send(Close("S", "s"), Parse("SELECT *, to_json(item)::text FROM f() item", "s"), Describe("S", "s"), SYNC).read()
        return use(client)

    same(*map(prepare_and_use, clients), "before the change")
    server.sql(f"ALTER TABLE t ADD {'other' if CONTROL else 'item'} int")
    direct, proxied = ([use(client) for _ in range(3)][-1] for client in clients)
    if CONTROL or proxied[2] != ["0A000"]:
        same(direct, proxied)
    same(*map(prepare_and_use, clients), "once it is prepared again")


main(case)
