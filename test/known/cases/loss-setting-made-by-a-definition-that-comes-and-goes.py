"""A function is replaced, called and put back, all within its caller's transaction; a custom setting that only the passing body names is lost.

Control: the function is not put back.
"""

from rig import CONTROL, main, same

DEFINE = "CREATE OR REPLACE FUNCTION sign_in(who text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN {}; END$$"


def case(site):
    server = site.postgres()

    def play(endpoint):
        server.sql(DEFINE.format("who"))
        client = endpoint.wire()
        for sql in "SELECT sign_in('acme')", "BEGIN; SELECT 2":
            client.must(sql)
        server.sql(DEFINE.format("set_config('app.tenant', who, false)"))
        client.must("SELECT sign_in('acme') FROM pg_am LIMIT 1")  # a new lock makes the backend hear of the DDL
        if not CONTROL:
            server.sql(DEFINE.format("who"))
        client.must("COMMIT")
        return client.query("SELECT current_setting('app.' || 'tenant', true)").gist

    same(play(server), play(site.proxy(server)))


main(case)
