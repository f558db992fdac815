"""A function builds `'SELECT' || ' count(*) ..'` in a variable and runs it; unless it gets one of the few spare pins, its client's read of the role's own default gets 55000 and the session ends.

Nothing comes from a table, and nobody has set anything. Control: the first literal ends in a blank.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN; ALTER ROLE app SET app.region = 'eu'; CREATE TABLE history (n int); GRANT ALL ON history TO app",
        f"""CREATE FUNCTION tally(t text) RETURNS int LANGUAGE plpgsql AS $$DECLARE q text := 'SELECT{" " if CONTROL else ""}'; n int;
        BEGIN q := q || ' count(*) FROM ' || quote_ident(t); EXECUTE q INTO n; RETURN n; END$$""",
    )

    def play(target):
        clients = [target.wire(user="app") for _ in range(10)]
        for client in clients:
            client.must("SELECT tally('history')")
        return [client.query("SELECT current_setting('app.region', true)").code for client in clients]

    same(play(server), play(site.proxy(server, "--max-backends", "24")), "errors of ten clients")


main(case)
