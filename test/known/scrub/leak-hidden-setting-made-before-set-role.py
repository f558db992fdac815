"""A superuser's client sets dynamic_library_path and then takes an ordinary role, and the next client has that path.

Control: the client takes no role.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app")
    node = site.proxy(server)

    def play(endpoint):
        first, other = endpoint.wire(), endpoint.wire()
        first.must("SET dynamic_library_path = '/opt/test:$libdir'" + ("" if CONTROL else "; SET ROLE app"))
        seen = other.must("BEGIN; SHOW dynamic_library_path")
        return seen, first.must("RESET ROLE; SHOW dynamic_library_path")

    same(play(server), play(node), "the path of the other client, and of the one that set it")


main(case)
