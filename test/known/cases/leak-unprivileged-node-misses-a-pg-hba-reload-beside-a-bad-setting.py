"""postgresql.conf has a misspelt setting. A reload still applies pg_hba.conf, which now rejects a role, but the node admits new logins of it from its cache.

Who meets it: an operator's slip, for at most login-cache, where the node's role may not run pg_show_all_file_settings().
Control: no misspelt setting.
"""

from rig import CONTROL, Refused, expect, main, until


def refused(endpoint):
    try:
        endpoint.sql("SELECT current_user", user="app")
    except Refused:
        return True


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; CREATE ROLE carpool LOGIN")
    node = site.proxy(server.url("carpool"), "--login-cache", "1m")
    earlier = node.wire("app")
    earlier.must("SELECT current_user")
    with open(f"{server.data}/pg_hba.conf", "w") as file:
        file.write("host all app all reject\nhost all all all trust\n")
    if not CONTROL:
        server.configure(wrok_mem="8MB")
    server.sql("SELECT pg_reload_conf()")
    assert until(lambda: refused(server))
    expect(refused(node), "the server rejects the role, and the node let it log in and run a statement")


main(case)
