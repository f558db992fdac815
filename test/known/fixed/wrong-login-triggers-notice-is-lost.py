"""The notices of a login trigger reach the client that it has fired for.

Control: it sends none.
"""

from rig import CONTROL, Skip, main, same


def case(site):
    if site.version < 17:
        raise Skip("login triggers came with 17")
    server = site.postgres()
    server.sql(
        f"""CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN
            RAISE {"DEBUG" if CONTROL else "NOTICE"} 'hello, %', current_setting('application_name'); END$$""",
        "CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()",
    )
    node = site.proxy(server)
    for name in "first", "second":
        same(*(end.wire(application_name=name, timeout=60).login.notices for end in (server, node)))


main(case)
