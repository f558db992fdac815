"""A role that may not read `pg_rewrite` keeps a custom setting that a view makes."""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE VIEW enter AS SELECT set_config('app.tenant', 'a', false); GRANT SELECT ON enter TO app")
    if not CONTROL:
        server.sql("REVOKE SELECT ON pg_rewrite FROM PUBLIC")
    answers = []
    for end in server, site.proxy(server):
        client = end.wire(user="app")
        client.must("TABLE enter")
        answers.append(client.query("SELECT current_setting('app.tenant')").gist)
    same(*answers)


main(case)
