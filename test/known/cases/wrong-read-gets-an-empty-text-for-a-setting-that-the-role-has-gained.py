"""A client is connected when its role gains a default for a custom setting. It reads that as '', and directly as NULL.

Control: the role gains another setting.
"""

from rig import CONTROL, main, same


def play(server, endpoint, role):
    server.sql(f"CREATE ROLE {role} LOGIN")
    crowd = [endpoint.wire(user=role) for _ in range(6)]
    server.sql(f"ALTER ROLE {role} SET app.{'other' if CONTROL else 'tenant'} = 'acme'")
    return {client.must("BEGIN; SELECT current_setting('app.tenant', true)")[0] for client in crowd}


def case(site):
    server = site.postgres()
    same(play(server, server, "direct"), play(server, site.proxy(server), "proxied"))


main(case)
