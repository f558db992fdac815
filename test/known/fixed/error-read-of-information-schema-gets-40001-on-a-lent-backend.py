"""Tenants log in with their own search_path, and outnumber the backends. One asks information_schema.tables whether a table exists, as
Knex's hasTable, Sequelize, TypeORM and Flyway do. It gets 40001 "code that it may reach has changed meanwhile", though there is no DDL at all.

Control: the tenants ask pg_tables.
Found by a model testing real clients and schemas.
"""

from rig import CONTROL, main, same

ASK = "SELECT * FROM pg_tables WHERE tablename = $1" if CONTROL else "SELECT * FROM information_schema.tables WHERE table_name = $1"


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; CREATE TABLE t (id int); GRANT ALL ON t TO app")

    def play(endpoint):
        tenants = [endpoint.wire("app", options=f"-c search_path=tenant{n},public") for n in range(24)]
        for tenant in tenants * 3:
            tenant.must("SELECT count(*) FROM t")
        return [code for tenant in tenants if (code := tenant.execute(ASK, "t").code)]

    same(play(server), play(site.proxy(server, "--max-backends", 12)), "errors of 24 reads")


main(case)
