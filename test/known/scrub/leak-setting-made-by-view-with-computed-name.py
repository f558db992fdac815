"""A function reads a view whose name it computes, the view sets a tenant, and the next client has that tenant.

Control: the client reads the view itself.
"""

from rig import CONTROL, main, same

READ = "SELECT coalesce(current_setting('app.tenant', true), '')"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE VIEW enter_acme AS SELECT set_config('app.tenant', 'acme', false)",
        """CREATE FUNCTION enter(tenant text) RETURNS void LANGUAGE plpgsql AS $$
           BEGIN EXECUTE format('SELECT * FROM %I', 'enter_' || tenant); END$$""",
    )
    node = site.proxy(server)

    def play(endpoint):
        first, other = endpoint.wire(), endpoint.wire()
        first.must("SELECT * FROM enter_acme" if CONTROL else "SELECT enter('acme')")
        tenants = other.must(READ)[0][0], first.must(READ)[0][0]
        first.close()
        return tenants

    direct, proxied = ([play(endpoint) for _ in range(4)] for endpoint in (server, node))
    if direct != [("", "acme")] * 4:
        raise RuntimeError(f"the tenant was not set: {direct}")
    same(direct, proxied, "the tenant of the other client, and of the first, in four rounds")


main(case)
