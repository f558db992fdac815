"""Another session defines code that the node has yet to read. A transaction runs it, and it is gone by that one's end; a custom setting that only it names is lost.

A function that computes the name then reads NULL, with no error.

Control: the code stays.
"""

from rig import CONTROL, Query, main, same, until

DEFINE = "CREATE OR REPLACE FUNCTION sign_in(who text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN {}; END$$"
SET = "set_config('app.tenant', 'acme', false)"
CALL = "SELECT sign_in('acme') FROM pg_am LIMIT 1"  # a new lock makes the backend hear of the DDL
CAST = "SELECT 'acme'::word FROM pg_am LIMIT 1"

PLAYS = (  # the client's query, the DDL that brings the code, the DDL that takes it away, and whether the client sends that
    (CALL, DEFINE.format(SET), DEFINE.format("who"), False),
    (CALL, DEFINE.format(SET), "DROP FUNCTION sign_in", True),
    (CAST, f"ALTER DOMAIN word ADD CONSTRAINT passing CHECK ({SET} > '')", "ALTER DOMAIN word DROP CONSTRAINT passing", False),
)


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE names AS SELECT 'app.tenant' AS name")
    server.sql("CREATE FUNCTION setting(name text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN current_setting(name, true); END$$")

    def play(endpoint, query, comes, goes, own):
        server.sql(DEFINE.format("who"), "DROP DOMAIN IF EXISTS word; CREATE DOMAIN word AS text")
        client = endpoint.wire()
        for sql in query, query, "BEGIN; SELECT 2":
            client.must(sql)
        holder = server.wire()
        holder.must("SELECT pg_advisory_lock(1)")
        client.send(Query(f"SELECT pg_advisory_xact_lock(1); {query}"))
        until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted"))
        server.sql(comes)
        holder.close()
        client.read()
        if not CONTROL:
            (client.must if own else server.sql)(goes)
        client.must("COMMIT")
        return client.must("SELECT setting(name) FROM names")

    same([play(server, *how) for how in PLAYS], [play(site.proxy(server), *how) for how in PLAYS])


main(case)
