"""A call in a block fails on another client's plan just after DDL, so it is rolled back to a savepoint and sent again. Its error's context then has a further line.

The server takes the expression that failed to be still in use, and computes it another way. Control: there is no DDL.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same, until

GUARDED = 'pgcarpool_session_shared_plans_total{outcome="guarded"'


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

    def share_a_plan():
        before = node.count(GUARDED)
        return all(use(c, 1).ok and c.query(";").ok for c in others) and node.count(GUARDED) >= before + 2

    assert until(share_a_plan, 60)
    server.sql("SELECT" if CONTROL else "CREATE FUNCTION other() RETURNS int RETURN 1")
    same(context(direct), context(last), "the error's context")


main(case)
