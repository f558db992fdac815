"""A login trigger that records each login also records the node's shared backends, so an audit has logins that no client made.

Control: it records only logins that have an application_name.
"""

from rig import CONTROL, Skip, main, same


def case(site):
    if site.version < 17:
        raise Skip("login triggers came with 17")
    server = site.postgres()
    server.sql(
        "CREATE TABLE logins (name text); CREATE ROLE app LOGIN SUPERUSER",
        f"""CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO public.logins
            SELECT n FROM current_setting('application_name') n WHERE session_user = 'app' AND (n <> '' OR NOT {CONTROL}); END$$""",
        "CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()",
    )

    def recorded(endpoint):
        server.sql("TRUNCATE logins")
        return endpoint.sql("TABLE logins", user="app", application_name="shop")

    same(recorded(server), recorded(site.proxy(server)))


main(case)
