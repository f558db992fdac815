"""A domain's check compares its value with the session's tenant, through a helper in SQL that hands a setting's name to an IMMUTABLE getter.
The server inlines the helper, folds the getter once, and keeps the result for the backend's life. The node goes on sharing that backend.
So every later tenant is checked against the first one: its own rows get 23514, and rows that it labels as the first tenant's are stored.
Directly each tenant has its own session, and all is right. Without the helper the node closes the backend, and is right too.

Control: the check calls the getter itself, with the same constant.
Found by a model testing rights and shared backends.
"""

from rig import CONTROL, main, same

CHECK = "VALUE = setting('app.tenant')" if CONTROL else "matches_setting(VALUE, 'app.tenant')"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN",
        "CREATE FUNCTION setting(name text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_setting(name); END'",
        "CREATE FUNCTION matches_setting(v text, name text) RETURNS bool STABLE LANGUAGE sql AS 'SELECT v = public.setting(name)'",
        f"CREATE DOMAIN own_tenant AS text CHECK ({CHECK})",
        "CREATE TABLE invoices (tenant own_tenant, sent_by text)",
        "GRANT INSERT ON invoices TO app",
    )

    def stored(endpoint):
        server.sql("TRUNCATE invoices")
        for sender in ("acme", "globex") * 3:
            client = endpoint.wire(user="app")
            client.must(f"SET app.tenant = {sender}")
            for tenant in ("acme", "globex"):
                client.execute("INSERT INTO invoices VALUES ($1, $2)", tenant, sender)
            client.close()
        return server.sql("SELECT tenant::text, sent_by, count(*) FROM invoices GROUP BY 1, 2 ORDER BY 1, 2")

    same(stored(server), stored(site.proxy(server)), "invoices by tenant and sender")


main(case)
