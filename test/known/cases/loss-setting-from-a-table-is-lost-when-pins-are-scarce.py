"""While a quarter of the pins are taken, a function makes a custom setting by SQL that it reads from a table; if no client or definition has named that setting yet, the next transaction lacks it.

Control: no other client has a pin.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE profile AS SELECT $$SET app.tenant = 'acme'$$ AS command",
        "CREATE FUNCTION load_profile() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT command FROM profile); END$$",
    )

    def play(endpoint):
        client, *others = (endpoint.wire() for _ in range(1 if CONTROL else 3))
        for other in others:
            other.must("SELECT pg_advisory_lock_shared(1)")
        client.must("SELECT load_profile()")
        return client.query("SELECT current_setting('app.tenant', true)").gist

    same(play(server), play(site.proxy(server, "--max-backends", "10")))


main(case)
