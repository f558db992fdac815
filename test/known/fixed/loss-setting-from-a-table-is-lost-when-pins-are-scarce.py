"""A custom setting that is made by SQL from a table stays, while other clients have pins."""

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
