"""A client is connected when its role gains a default for a custom setting. Its transaction may make that setting, but does not. It then reads '', and directly NULL.

Control: the role gains another setting.
Found by a model testing changes to the pool.
"""

from rig import CONTROL, main, same


def play(server, endpoint, role):
    server.sql(f"CREATE ROLE {role} LOGIN")
    crowd = [endpoint.wire(user=role) for _ in range(6)]
    server.sql(f"ALTER ROLE {role} SET app.{'other' if CONTROL else 'tenant'} = 'acme'")
    for client in crowd:
        client.must("BEGIN; SELECT set_config('app.tenant', 'x', true) WHERE random() > 1")
    return {client.must("SELECT current_setting('app.tenant', true)")[0] for client in crowd}


def case(site):
    server = site.postgres()
    same(play(server, server, "direct"), play(server, site.proxy(server), "proxied"))


main(case)
