"""With unproved-code=share, a function that runs EXECUTE of a computed name gets 26000 for a statement that its client has prepared.

Who meets it: contrived.
Control: the default.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE FUNCTION run(x text, OUT r int) LANGUAGE plpgsql AS $$BEGIN EXECUTE 'EXECUTE ' || lower(x) INTO r; END$$")

    def play(endpoint):
        client = endpoint.wire()
        client.must("PREPARE p AS SELECT 7")
        return client.query("SELECT run('P')").gist

    same(play(server), play(site.proxy(server, *([] if CONTROL else ["--unproved-code", "share"]))))


main(case)
