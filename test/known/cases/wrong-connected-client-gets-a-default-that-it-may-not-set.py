"""A role gets a default that it may not set itself, such as `temp_file_limit`. Its connected clients have that on new backends.

They also read a new custom default as '', and not as NULL. Control: it has the right to set that.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    if CONTROL:
        server.sql("GRANT SET ON PARAMETER temp_file_limit TO app")
    crowds = [[endpoint.wire(user="app") for _ in range(6)] for endpoint in (server, site.proxy(server))]
    server.sql("ALTER ROLE app SET temp_file_limit = '1MB'")
    same(*({client.must("BEGIN; SHOW temp_file_limit")[0] for client in crowd} for crowd in crowds))


main(case)
