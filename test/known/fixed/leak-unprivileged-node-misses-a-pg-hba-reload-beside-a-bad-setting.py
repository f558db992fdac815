"""postgresql.conf has an error. A reload still applies pg_hba.conf, which now rejects a role. A node without privileges refuses that role at once.

So it does if its own backends have ended since. Control: no error.
"""

import pathlib

from rig import CONTROL, Refused, expect, main, until

END_OWN = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'carpool'"


def refused(endpoint, role):
    try:
        endpoint.sql("SELECT current_user", user=role)
    except Refused as refusal:
        return "pg_hba.conf" in str(refusal)


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE carpool LOGIN")
    node = site.proxy(server.url("carpool"), "--login-cache", "1m")
    rules, settings = (pathlib.Path(server.data, name) for name in ("pg_hba.conf", "postgresql.conf"))
    sound = settings.read_text()
    for n, (error, more) in enumerate([("wrok_mem = 8MB", ""), ("= = =", ""), ("include 'absent'", ""), ("wrok_mem = 8MB", END_OWN)]):
        role = f"app{n}"
        server.sql(f"CREATE ROLE {role} LOGIN")
        earlier = node.wire(role)
        earlier.must("SELECT current_user")
        rules.write_text(f"host all {role} all reject\nhost all all all trust\n")
        settings.write_text(sound if CONTROL else f"{sound}\n{error}\n")
        server.sql(f"{more}; SELECT pg_reload_conf()")
        assert until(lambda role=role: refused(server, role))
        expect(refused(node, role), f"beside {error!r} the server rejects the role, and the node does not")


main(case)
