"""Each connection sets its tenant once, and an IMMUTABLE wrapper reads it: a prepared query or a function returns another tenant's rows.

Control: the wrapper is STABLE.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, Query, expect, main

TENANTS = 30  # more than a node has backends


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN",
        f"CREATE FUNCTION tenant() RETURNS text {'STABLE' if CONTROL else 'IMMUTABLE'} LANGUAGE sql AS $$SELECT current_setting('app.tenant')$$",
        "CREATE TABLE document (owner text, body text)",
        f"INSERT INTO document SELECT n, 'of ' || n FROM generate_series(1, {TENANTS}) n",
        "GRANT SELECT ON document TO app",
        "ALTER TABLE document ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY own ON document USING (owner = tenant())",
        "CREATE FUNCTION bodies() RETURNS SETOF text LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT body FROM document; END'",
    )

    def misled(endpoint):
        """Returns how many tenants got anything but their own row, by each way of reading."""
        clients = {n: endpoint.wire(user="app", options=f"-c app.tenant={n}") for n in range(1, TENANTS + 1)}
        for client in clients.values():
            client.send(Parse("SELECT body FROM document", "read"), SYNC).read()
        ways = {"prepared": Bind(statement="read") + Execute() + SYNC, "function": Query("SELECT bodies()")}
        return {way: sum(client.send(request).read().rows != [(f"of {n}",)] for n, client in clients.items()) for way, request in ways.items()}

    if any((direct := misled(server)).values()):
        raise RuntimeError(direct)
    proxied = misled(site.proxy(server))
    expect(not any(proxied.values()), f"of {TENANTS} tenants, so many did not get their own rows: {proxied}")


main(case)
