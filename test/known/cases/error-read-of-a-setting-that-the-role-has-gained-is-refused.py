"""A client is connected when its role gains a default for a custom setting. Its read of that gets 55000, and directly NULL.

Control: the role gains another setting.
"""

from rig import CONTROL, main, same


def play(server, endpoint, role):
    server.sql(f"CREATE ROLE {role} LOGIN")
    crowd = [endpoint.wire(user=role) for _ in range(6)]
    server.sql(f"ALTER ROLE {role} SET app.{'other' if CONTROL else 'tenant'} = 'acme'")
    return [client.query("BEGIN; SELECT current_setting('app.tenant', true)").gist for client in crowd]


def case(site):
    server = site.postgres()
    same(play(server, server, "direct"), play(server, site.proxy(server), "proxied"))


main(case)
