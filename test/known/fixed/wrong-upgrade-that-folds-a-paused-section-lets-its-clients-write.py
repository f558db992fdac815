"""`PAUSE shop`, then an UPGRADE drops that section, so that its database belongs to the default upstream. Its clients commit, with no RESUME.

Moving the name to any other section that already exists should do the same.

Who meets it: plain use, in a move.
Control: the section stays.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE DATABASE shop")
    server.sql("CREATE TABLE t (v int)", database="shop")
    node = site.proxy(server, "--config", site.write("node.toml", f'[upstreams.shop]\nupstream = "{server.url()}"\ndatabases = ["shop"]\n'))
    until(lambda: node.get("/readyz/shop")[0] == node.get("/readyz/default")[0] == 200)
    node.console("PAUSE shop")
    if not CONTROL:
        site.write("node.toml", "")
    node.wire(database="pgcarpool").query("UPGRADE")
    reply = node.wire(database="shop").query("INSERT INTO t VALUES (1)", timeout=3)
    expect(not server.sql("TABLE t", database="shop"), f"with no RESUME, an insert got {reply}")


main(case)
