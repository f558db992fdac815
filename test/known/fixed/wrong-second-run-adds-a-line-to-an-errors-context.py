"""A call in a block fails just after DDL, on a backend where other clients have run it. It was rolled back to a savepoint and sent again,
and its error's context then had a further line.

Control: there is no DDL.
Found by a model comparing errors with a direct connection's.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def use(client, n):
    return client.send(Bind(n, statement="s"), Execute(), SYNC).read()


def context(client):
    client.must("BEGIN")
    client.must("SELECT 2")
    return use(client, 0).errors[0]["W"]


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE FUNCTION share(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1 / n; END'")
    node = site.proxy(server)
    direct, last, *others = server.wire(), node.wire(), node.wire(), node.wire()
    for client in direct, last, *others:
        client.send(Parse("SELECT share(g) FROM generate_series($1::int, $1) g", "s"), SYNC).read()
    for client in others * 8:
        assert use(client, 1).ok and client.query(";").ok
    server.sql("SELECT" if CONTROL else "CREATE FUNCTION other() RETURNS int RETURN 1")
    same(context(direct), context(last), "the error's context")


main(case)
