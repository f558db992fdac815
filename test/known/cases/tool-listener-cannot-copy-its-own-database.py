"""A database's only client listens, and runs CREATE DATABASE with it as the template. Directly that works. Through a node it gets 55006 after 5 s.

Control: it does not listen.
"""

from rig import CONTROL, main, same


def copy(endpoint, database):
    client = endpoint.wire(database=database)
    if not CONTROL:
        client.must("LISTEN news")
    return client.query(f"CREATE DATABASE copy_of_{database} TEMPLATE {database}", timeout=60).gist


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE DATABASE one", "CREATE DATABASE two")
    same(copy(server, "one"), copy(site.proxy(server), "two"))


main(case)
