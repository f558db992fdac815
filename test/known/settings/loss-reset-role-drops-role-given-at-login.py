"""A client logs in with role=acme and later sends RESET ROLE, and its next rows are written as the login's default role.

Control: the login has no default role (ALTER ROLE .. SET role).
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE acme",
        "CREATE ROLE staff",
        "CREATE ROLE app LOGIN IN ROLE acme, staff",
        "CREATE TABLE note (body text, author text DEFAULT current_user)",
        "GRANT ALL ON note TO acme, staff",
    )
    if not CONTROL:
        server.sql("ALTER ROLE app SET role = staff")
    node = site.proxy(server)

    def play(endpoint):
        server.sql("TRUNCATE note")
        client = endpoint.wire("app", options="-c role=acme")
        client.must("INSERT INTO note (body) VALUES ('1 before')")
        client.must("RESET ROLE")
        client.must("INSERT INTO note (body) VALUES ('2 after')")
        return server.sql("SELECT body, author FROM note ORDER BY body")

    direct = play(server)
    if {author for _, author in direct} != {"acme"}:
        raise RuntimeError(f"the login's role did not take effect: {direct}")
    same(direct, play(node), "rows")


main(case)
