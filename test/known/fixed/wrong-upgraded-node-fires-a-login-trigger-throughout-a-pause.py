"""After an upgrade, a paused node fires the login trigger of the URL's database twice a second, and so commits its rows throughout the pause.

Who meets it: PostgreSQL 17 or later, an auditing login trigger, and a pause while one process has seen no login to that database; mild. It shows on f9b920d too.
Control: no upgrade.
"""

from rig import CONTROL, Skip, expect, main, until


def case(site):
    if site.version < 17:
        raise Skip("login triggers came with 17")
    server = site.postgres()
    server.sql(
        "CREATE TABLE audit (who text)",
        "CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (session_user); END'",
        "CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()",
    )
    node, direct = site.proxy(server), server.wire()
    node.console("PAUSE")
    if not CONTROL:
        node.console("UPGRADE")

    def still():
        direct.must("DELETE FROM audit")
        return not until(lambda: direct.must("TABLE audit"), 5, 0.2)

    expect(until(still, 30), "rows are committed throughout the pause, with no client and no console")


main(case)
