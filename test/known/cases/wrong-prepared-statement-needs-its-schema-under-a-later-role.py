"""A statement is prepared, and later run under a role that has rights to its table but no USAGE on the schema. It gets 42501, where directly it runs.

The server checks a schema only when it looks a name up. A statement of PREPARE is the same.

Who meets it: contrived. Directly the statement fails too, once DDL or ANALYZE has ended its plan.
Control: the later role has USAGE.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE ROLE reader; CREATE ROLE app LOGIN IN ROLE reader; CREATE SCHEMA shop AUTHORIZATION app",
        "CREATE TABLE shop.item AS SELECT 1 AS id; GRANT SELECT ON shop.item TO reader",
    )
    if CONTROL:
        server.sql("GRANT USAGE ON SCHEMA shop TO reader")

    def answer(endpoint):
        client = endpoint.wire("app")
        client.send(Parse("SELECT id FROM shop.item", "items"), SYNC).read()
        client.must("SET ROLE reader")
        return client.send(Bind(statement="items"), Execute(), SYNC).read().gist

    same(answer(server), answer(site.proxy(server)))


main(case)
