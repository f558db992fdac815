"""A client is connected when its role gains a default for a custom setting. It reads that as '', and directly as NULL.

No new backend can lack the name, so a refusal is right too, but not for a read that takes both alike.
Control: the role gains another setting.
Found by a model trying suspected losses.
"""

from rig import CONTROL, expect, main, same

READ = "current_setting('app.tenant', true)"


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    node = site.proxy(server)
    crowd = [node.wire(user="app") for _ in range(6)]
    server.sql(f"ALTER ROLE app SET app.{'other' if CONTROL else 'tenant'} = 'acme'")
    for client in crowd:
        same([(None,)], client.must(f"BEGIN; SELECT nullif({READ}, '')"))
    for client in crowd:
        reply = client.query(f"SELECT {READ}")
        expect(reply.rows == [(None,)] or reply.code == "55000" and not CONTROL, f"a client from before got {reply}")


main(case)
