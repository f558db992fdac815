"""A shared domain's check calls a SQL function, which calls each tenant's own rule. All tenants of a backend get the first one's rule.

So a row that its tenant's rule forbids is stored. The function is honestly STABLE, and reads no setting.

Who meets it: plain use, though seldom: a domain or an index on a SQL function whose body means something else under another client's
search path, or has a literal that does under another TimeZone or DateStyle.
Control: the function is in PL/pgSQL, so it is not inlined.
"""

from rig import CONTROL, main, same

BODY = "LANGUAGE plpgsql AS 'BEGIN RETURN allowed(n); END'" if CONTROL else "LANGUAGE sql AS 'SELECT allowed(n)'"


def case(site):
    server = site.postgres()
    for tenant, most in (("large", 100), ("small", 10)):
        server.sql(f"CREATE SCHEMA {tenant}", f"CREATE FUNCTION {tenant}.allowed(n int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT n <= {most}'")
    server.sql(
        "SET search_path = public, large",
        f"CREATE FUNCTION valid(n int) RETURNS bool STABLE {BODY}",
        "CREATE DOMAIN seats AS int CHECK (valid(VALUE))",
        "CREATE TABLE bookings (tenant text, n seats)",
    )

    def stored(endpoint):
        server.sql("DELETE FROM bookings")
        clients = {tenant: endpoint.wire() for tenant in ("large", "small")}
        for tenant in [*clients] * 3:
            for statement in ("BEGIN", f"SET LOCAL search_path = {tenant}, public", f"INSERT INTO bookings VALUES ('{tenant}', 50)", "COMMIT"):
                clients[tenant].query(statement)
        return server.sql("SELECT tenant, count(*) FROM bookings GROUP BY 1 ORDER BY 1")

    same(stored(server), stored(site.proxy(server)), "bookings of 50 seats")


main(case)
