"""Under one Sync, a prepared INSERT .. RETURNING is executed with a limit of one row, and a prepared DELETE of that key follows. The server
does not advance its command counter behind a suspended portal, so directly the DELETE finds nothing and the row stays. Through a node the
row is deleted. An upsert in that place gets 21000 directly, and succeeds through a node.

The node must give the same, or refuse the whole with 0A000.

Who meets it: contrived. It takes a row limit that the first statement reaches, and no Parse between the two.
Control: no row limit.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def outcome(server, endpoint, key, limited=not CONTROL):
    client = endpoint.wire()
    assert client.send(Parse("INSERT INTO t VALUES ($1) RETURNING id > 0", "add"), Parse("DELETE FROM t WHERE id = $1", "drop"), SYNC).read().ok
    reply = client.send(Bind(key, statement="add"), Execute(rows=int(limited)), Bind(key, statement="drop"), Execute(), SYNC).read()
    return reply.code or reply.gist, server.value(f"SELECT count(*) FROM t WHERE id = {key}")


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (id int PRIMARY KEY)")
    node = site.proxy(server)
    direct = outcome(server, server, 1)
    for key in (2, 3, 4):
        proxied = outcome(server, node, key)
        if CONTROL or proxied != ("0A000", "0"):  # refused, and nothing is stored
            same(direct, proxied, "reply and rows left")
    same(outcome(server, server, 5, limited=False), outcome(server, node, 6, limited=False), "without a row limit")


main(case)
