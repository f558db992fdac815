"""A prepared statement casts to a type that is then renamed. It fails with 42704. Directly it goes on until something drops its plan.

Control: nothing changes.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TYPE amount AS ENUM ()")
    clients = server.wire(), site.proxy(server).wire()
    for client in clients:
        assert client.send(Parse("SELECT NULL::amount", "s"), SYNC).read().ok
    if not CONTROL:
        server.sql("ALTER TYPE amount RENAME TO sum")
    same(*(client.send(Bind(statement="s"), Execute(), SYNC).read().code for client in clients))


main(case)
