"""Each tenant has a role and a schema of the same name, found by the default path's "$user". Clients take the role by SET ROLE. One tenant is
renamed, role and schema, while its clients are connected. From then on the node proves their statements in the schema of the OLD name, finds no
function there, and takes each call for plain. So the setting that the function makes stays on the backend, and every next client reads the
last one's value. Directly each has its own, and the rename changes nothing.

Control: another tenant is renamed.
Found by a model testing rights and shared backends.
"""

from rig import CONTROL, main, same

TENANTS = [f"tenant_{n}" for n in range(12)]


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN NOINHERIT; ALTER ROLE app SET app.actor = 'nobody'",
        *(
            f"""CREATE ROLE {t} ROLE app; CREATE SCHEMA {t} AUTHORIZATION {t};
              CREATE FUNCTION {t}.sign_in(name text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.actor', name, false)$$"""
            for t in TENANTS
        ),
    )
    node = site.proxy(server)
    crowds = [[endpoint.wire(user="app") for _ in range(8)] for endpoint in (server, node)]
    for client in crowds[0] + crowds[1]:
        client.must("SET ROLE tenant_0")
    renamed = TENANTS[1 if CONTROL else 0]
    server.sql(f"ALTER ROLE {renamed} RENAME TO acme; ALTER SCHEMA {renamed} RENAME TO acme")

    def play(crowd):
        seen = []
        for n, client in enumerate(crowd):
            seen.append(client.must("SELECT current_setting('app.actor')")[0][0])
            assert client.execute("SELECT sign_in($1)", f"user {n}").ok
        return seen

    same(*map(play, crowds), "who each client is before it has signed in")


main(case)
