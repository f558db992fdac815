"""A client logs in with app.tenant=acme and later sends RESET, and its next rows are stored under the role's default tenant.

Control: the role has no default of its own for app.tenant.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN",
        "CREATE TABLE note (body text, tenant text DEFAULT current_setting('app.tenant'))",
        "GRANT ALL ON note TO app",
    )
    if not CONTROL:
        server.sql("ALTER ROLE app SET app.tenant = 'shared'")
    node = site.proxy(server)

    def play(endpoint):
        server.sql("TRUNCATE note")
        for reset in ("RESET app.tenant", "SET app.tenant TO DEFAULT", "RESET ALL", "DISCARD ALL"):
            client = endpoint.wire("app", options="-c app.tenant=acme")
            client.must("SET work_mem = '8MB'")
            client.must(reset)
            client.must(f"INSERT INTO note (body) VALUES ('{reset}')")
        return server.sql("SELECT body, tenant FROM note ORDER BY body")

    direct = play(server)
    if {tenant for _, tenant in direct} != {"acme"}:
        raise RuntimeError(f"the login's tenant did not take effect: {direct}")
    same(direct, play(node), "rows")


main(case)
