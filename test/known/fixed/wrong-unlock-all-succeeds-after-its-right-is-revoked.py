"""A connected client's role loses the right to `pg_advisory_unlock_all`, and its call gets 42501.

Control: the call is made in a transaction block.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    direct, proxied = server.wire(user="app"), site.proxy(server).wire(user="app")
    server.sql("REVOKE EXECUTE ON FUNCTION pg_advisory_unlock_all FROM PUBLIC")
    call = ("BEGIN; " if CONTROL else "") + "SELECT pg_advisory_unlock_all()"
    same(direct.query(call).code, proxied.query(call).code)


main(case)
