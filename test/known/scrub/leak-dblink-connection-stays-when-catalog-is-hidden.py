"""Where pg_proc is hidden from a role, a dblink connection that a function opened for one client can be used by the next client.

Control: the role may read pg_proc.
"""

from rig import CONTROL, HOST, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN",
        "CREATE EXTENSION dblink",
        f"""CREATE FUNCTION open_archive() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS $$
            BEGIN RETURN dblink_connect('archive', 'host={HOST} port={server.port} user=postgres'); END$$""",
    )
    if not CONTROL:
        server.sql("REVOKE SELECT ON pg_proc FROM PUBLIC")
    node = site.proxy(server)
    listing = "SELECT dblink_get_connections()"

    def play(endpoint):
        first, other = endpoint.wire("app"), endpoint.wire("app")
        opened = first.query("SELECT open_archive()").code
        seen = other.must(listing), first.must(listing)
        first.close()
        return opened, seen

    direct, proxied = ([play(endpoint) for _ in range(4)] for endpoint in (server, node))
    same(direct, proxied, "the call's error, and the connections of the other client and of the caller, in four rounds")


main(case)
