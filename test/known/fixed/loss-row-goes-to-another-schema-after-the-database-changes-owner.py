"""A database is given to the application's role, which gains the schema public by that. Clients that connect just afterwards have their confirmed rows stored in
a table of the next schema on their path. Direct clients that connect then store them in public.

The owner is a member of pg_database_owner, which owns public. Before PostgreSQL 17 a backend keeps its list of usable schemas when its role's groups change.
The node renews that list after a GRANT, but this membership is not in pg_auth_members.

Control: the role gains the schema by a GRANT of the owner's role.
Found by a model trying public bug reports.
"""

from rig import CONTROL, Skip, main, same


def stored(server, database, via):
    return {schema: int(server.value(f"SELECT count(*) FROM {schema}.orders WHERE via = '{via}'", database=database)) for schema in ("public", "legacy")}


def case(site):
    if site.version >= 17:
        raise Skip("the server renews the path itself")
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE ROLE installer")
    node = site.proxy(server)
    for database in ("shop1", "shop2", "shop3"):  # on a busy machine a try can be too slow
        login, admin = {"user": "app", "database": database}, server.wire()
        server.sql(f"CREATE DATABASE {database} OWNER installer", f"ALTER DATABASE {database} SET search_path = public, legacy", "REVOKE installer FROM app")
        server.sql(
            "REVOKE ALL ON SCHEMA public FROM PUBLIC", "CREATE SCHEMA legacy", "GRANT USAGE ON SCHEMA legacy TO app",
            "CREATE TABLE public.orders (via text)", "CREATE TABLE legacy.orders (via text)", "GRANT ALL ON public.orders, legacy.orders TO app", database=database,
        )  # fmt: skip

        def order(clients, via):
            for statement in ("BEGIN", f"INSERT INTO orders VALUES ('{via}')", "COMMIT"):
                for client in clients:
                    client.must(statement)

        older = [node.wire(**login) for _ in range(6)]
        for _ in range(3):
            order(older, "before")
        admin.must("GRANT installer TO app" if CONTROL else f"ALTER DATABASE {database} OWNER TO app")
        for via, end in (("proxy", node), ("direct", server)):
            order([end.wire(**login) for _ in range(6)], via)
        same(stored(server, database, "direct"), stored(server, database, "proxy"), "the rows of six new clients")


main(case)
