"""A function makes a custom setting by running SQL that it reads from a table, and the client's next transaction no longer has the setting.

Control: the name is written out in the function.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    step = "SET app.tenant = 'acme'" if CONTROL else "EXECUTE (SELECT command FROM profile)"
    server.sql(
        "CREATE TABLE profile AS SELECT $$SET app.tenant = 'acme'$$ AS command",
        f"CREATE FUNCTION load_profile() RETURNS void LANGUAGE plpgsql AS $$BEGIN {step}; END$$",
    )

    def play(endpoint):
        client = endpoint.wire()
        client.must("SELECT load_profile()")
        return client.query("SELECT current_setting('app.tenant', true)").gist

    same(play(server), play(site.proxy(server)))


main(case)
