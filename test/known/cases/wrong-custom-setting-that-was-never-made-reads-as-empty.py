"""A client calls a function that could make a custom setting, but does not; on a backend where another client has made it, it then reads '' where a direct client gets NULL.

Control: no other client has made it.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE FUNCTION sign_in(who text) RETURNS void LANGUAGE plpgsql AS $$BEGIN IF who != '' THEN PERFORM set_config('app.who', who, false); END IF; END$$"
    )

    def play(endpoint):
        seen = set()
        for _ in range(5):
            if not CONTROL:
                endpoint.sql("SELECT sign_in('ann')")
            seen.add(endpoint.sql("SELECT sign_in('')", "SELECT current_setting('app.who', true)")[0])
        return seen

    same(play(server), play(site.proxy(server)))


main(case)
