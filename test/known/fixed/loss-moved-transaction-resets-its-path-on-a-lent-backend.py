"""Tenants log in with a `search_path` each, and there are more of them than backends, so backends are lent. A client sends BEGIN,
`SET LOCAL search_path TO DEFAULT`, and an insert. The row is confirmed, and stored in `public`, not in the tenant's schema. A read there gets public's rows.

The SET LOCAL rightly runs on a backend of the client's own kind. But that backend has had another client's local claim, whose name this client
lacks. So the transaction moves: the node rolls it back, picks a backend for the insert alone, which is a lent one, and repeats the
SET LOCAL there. On a lent backend DEFAULT is the server's value. No 40001 comes, and no DDL is needed.

Control: the SET LOCAL spells the tenant's path.
Found by a model testing rights and shared backends.
"""

from rig import CONTROL, main, same

TENANTS = [f"tenant_{n}" for n in range(40)]


def case(site):
    server = site.postgres(max_connections=25)
    server.sql(
        "CREATE ROLE app LOGIN",
        *(f"CREATE SCHEMA {schema} AUTHORIZATION app" for schema in TENANTS),
        *(f"CREATE TABLE {schema}.orders (note text); GRANT ALL ON {schema}.orders TO app" for schema in [*TENANTS, "public"]),
    )

    def log_in(endpoint, tenant):
        return endpoint.wire(user="app", options=f"-c search_path={tenant}")

    def transaction(client, *statements):
        return [client.query(sql) for sql in ("BEGIN", *statements, "COMMIT")][-2]

    def play(endpoint):
        """Returns where the orders of three tenants' new clients are, by their own account."""
        places = []
        for tenant in TENANTS[:3]:
            first = f"SET LOCAL search_path TO {tenant if CONTROL else 'DEFAULT'}"
            gateway, plain = log_in(endpoint, tenant), log_in(endpoint, tenant)
            transaction(gateway, first, "SELECT set_config('request.user', 'ann', true)")
            reply = transaction(plain, first, f"INSERT INTO orders VALUES ('{tenant}')")
            stored = " UNION ALL ".join(f"SELECT '{schema}' FROM {schema}.orders WHERE note = '{tenant}'" for schema in (tenant, "public"))
            places.append((reply.gist, "its own schema" if server.sql(stored) == [(tenant,)] else server.sql(stored)))
            server.sql(f"TRUNCATE {tenant}.orders, public.orders")
            gateway.close(), plain.close()
        return {repr(place) for place in places}

    direct, node = play(server), site.proxy(server)
    crowd = [log_in(node, tenant) for tenant in TENANTS]
    for client in crowd * 3:
        assert transaction(client, "SELECT count(*) FROM orders").ok
    for client in crowd:
        client.must("SELECT 2")
    assert node.count("pgcarpool_session_lent_leases_total"), "nothing was lent"
    same(direct, play(node), "the insert's answer, and where its row is")


main(case)
