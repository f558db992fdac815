"""The right to a startup option is revoked, and the server refuses such a login with 42501. The node still admits it, with the setting in force, also
after login-cache, if `options` holds any switch but -c: here -e. So it is for -O and -d.

Who meets it: contrived, while an earlier client with those options is connected.
Control: no -e.
"""

from rig import CONTROL, Refused, main, same

OPTIONS = ("" if CONTROL else "-e ") + "-c session_replication_role=replica"


def attempt(endpoint):
    try:
        return endpoint.value("SHOW session_replication_role", user="app", options=OPTIONS)
    except Refused as refused:
        return refused.args[0].code


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; GRANT SET ON PARAMETER session_replication_role TO app")
    node = site.proxy(server)
    earlier = node.wire("app", options=OPTIONS)
    earlier.must("SELECT current_user")
    server.sql("REVOKE SET ON PARAMETER session_replication_role FROM app")
    same(attempt(server), attempt(node), "a new login")


main(case)
