"""set_config(name, $1, false) with a NULL parameter loses the value given at login, so the next rows go to another schema and tenant.

Control: the NULL is written in the statement, not sent as a parameter.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE SCHEMA acme",
        "CREATE TABLE acme.note (tenant text DEFAULT current_setting('app.tenant'), body text)",
        "CREATE TABLE public.note (LIKE acme.note INCLUDING ALL)",
    )
    node = site.proxy(server)

    def play(endpoint):
        server.sql("TRUNCATE acme.note, public.note")
        for name in ("app.tenant", "search_path"):
            client = endpoint.wire(options="-c app.tenant=acme -c search_path=acme")
            if CONTROL:
                reply = client.execute(f"SELECT set_config('{name}', NULL, false)")
            else:
                reply = client.execute(f"SELECT set_config('{name}', $1, false)", None)
            if not reply.ok:
                raise RuntimeError(f"set_config failed: {reply}")
            client.must(f"INSERT INTO note (body) VALUES ('{name}')")
        return server.sql("SELECT 'acme', * FROM acme.note UNION ALL SELECT 'public', * FROM public.note ORDER BY body")

    direct = play(server)
    if [row[:2] for row in direct] != [("acme", "acme")] * 2:
        raise RuntimeError(f"the login's settings did not take effect: {direct}")
    same(direct, play(node), "schema, tenant and name of each row")


main(case)
