"""A column defaults to current_setting('app.tenant', true). A client is connected when ALTER ROLE gives its role a default for that setting.
Directly the client keeps NULL, so its insert fails the column's NOT NULL. Through a node it reads '', which is neither the old value nor the new, and the row is stored.

Control: the role gains another setting.
Found by a model trying suspected losses.
"""

from rig import CONTROL, expect, main


def stored(server, endpoint, role):
    server.sql("TRUNCATE t", f"CREATE ROLE {role} LOGIN; GRANT ALL ON t TO {role}")
    client = endpoint.wire(user=role)
    client.must("SELECT 1")
    server.sql(f"ALTER ROLE {role} SET app.{'other' if CONTROL else 'tenant'} = 'acme'")
    others = [endpoint.wire(user=role) for _ in range(3)]
    for other in others:
        other.must("SELECT 1")
    return [client.query("INSERT INTO t DEFAULT VALUES").code for _ in range(3)], server.sql("TABLE t")


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE t (tenant text NOT NULL DEFAULT current_setting('app.tenant', true))")
    assert stored(server, server, "direct") == (["23502"] * 3, [])
    codes, rows = stored(server, site.proxy(server), "proxied")
    expect(not rows, f"the inserts got {codes} and stored {rows}; directly each gets 23502")


main(case)
