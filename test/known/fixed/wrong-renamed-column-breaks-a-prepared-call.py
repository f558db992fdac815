"""A prepared statement selects * from a function whose row type has a column renamed.

Or it joins such a function, and that type gains a column. It fails with 0A000. Directly it goes on until something drops its plan.
Control: nothing changes.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

STATEMENTS = ("SELECT * FROM first_item()", "SELECT o.* FROM first_order() o JOIN other USING (id)")


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE items (id int); CREATE TABLE orders (id int); CREATE TABLE other (id int)",
        "CREATE FUNCTION first_item() RETURNS items LANGUAGE sql AS 'TABLE items'; CREATE FUNCTION first_order() RETURNS orders LANGUAGE sql AS 'TABLE orders'",
    )
    clients = server.wire(), site.proxy(server).wire()
    for client in clients:
        assert client.send(*(Parse(sql, n) for n, sql in enumerate(STATEMENTS)), SYNC).read().ok
    if not CONTROL:
        server.sql("ALTER TABLE items RENAME id TO k; ALTER TABLE orders ADD note text")
    same(*([client.send(Bind(statement=n), Execute(), SYNC).read().code for n in range(len(STATEMENTS))] for client in clients))


main(case)
