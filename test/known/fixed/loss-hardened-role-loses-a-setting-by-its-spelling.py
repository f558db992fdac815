"""A role that may not read `pg_cast` keeps the custom settings that its functions make, however they are spelt."""

from rig import CONTROL, main, same

BODIES = ["PERFORM set_config(E'app.n0', 'v', false)", "PERFORM set_config($$app.n1$$, 'v', false)", """SET "app"."n2" = 'v'"""]


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN", *(f"CREATE FUNCTION f{i}() RETURNS void LANGUAGE plpgsql AS $b$ BEGIN {body}; END $b$" for i, body in enumerate(BODIES))
    )
    if not CONTROL:
        server.sql("REVOKE SELECT ON pg_cast FROM PUBLIC")
    answers = []
    for target in (server, site.proxy(server)):
        client = target.wire(user="app")
        answers.append([client.must(f"SELECT f{i}()") and client.must(f"SELECT current_setting('app.n{i}', true)") for i in range(len(BODIES))])
    same(*answers)


main(case)
