"""A client takes an admin role and sets session_replication_role, and both its own session and another client's are ended with 42501.

Control: the client sets work_mem, which anyone may set.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE admin SUPERUSER", "CREATE ROLE app LOGIN IN ROLE admin")
    node = site.proxy(server)
    name, value = ("work_mem", "8MB") if CONTROL else ("session_replication_role", "replica")

    def play(endpoint):
        loader, other = endpoint.wire("app"), endpoint.wire("app")
        loader.must("SET ROLE admin")
        loader.must(f"SET {name} = '{value}'")
        return other.query(f"BEGIN; SHOW {name}").gist, loader.query(f"SHOW {name}").gist

    same(play(server), play(node), "the next statement of the other client, and of the loader")


main(case)
