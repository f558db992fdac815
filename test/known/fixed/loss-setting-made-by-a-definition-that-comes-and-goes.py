"""Another session defines code that the node has yet to read. A transaction runs it, and it is gone by that one's end; a custom setting that only it names is lost.

The client must get its value if the node has seen a statement read that name, and otherwise that or 55000.

Control: the code stays.
Found by a model testing sessions.
"""

from rig import CONTROL, Query, expect, main, same, until

DEFINE = "CREATE OR REPLACE FUNCTION sign_in(who text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN {}; END$$"
SET = "set_config('app.tenant', 'acme', false)"
CALL = "SELECT sign_in('acme') FROM pg_am LIMIT 1"  # a new lock makes the backend hear of the DDL
CAST = "SELECT 'acme'::word FROM pg_am LIMIT 1"
READ = "SELECT current_setting('app.tenant', true)"
COMPUTED = "SELECT current_setting('app.' || 'tenant', true)"
STORE = "INSERT INTO notes VALUES (current_setting('app.tenant', true)) RETURNING *"

PLAYS = (  # the client's query, the DDL that brings the code, the DDL that takes it away, and whether the client sends that
    (CALL, DEFINE.format(SET), DEFINE.format("who"), False),
    (CALL, DEFINE.format(SET), "DROP FUNCTION sign_in", True),
    (CAST, f"ALTER DOMAIN word ADD CONSTRAINT passing CHECK ({SET} > '')", "ALTER DOMAIN word DROP CONSTRAINT passing", False),
)


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE notes (tenant text); CREATE VIEW defined AS SELECT current_setting('app.defined', true)")

    def play(endpoint, query, comes, goes, own, seen=False):
        server.sql(DEFINE.format("who"), "DROP DOMAIN IF EXISTS word; CREATE DOMAIN word AS text")
        client = endpoint.wire()
        if seen:
            endpoint.sql(READ)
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
        replies = [client.query(READ), client.execute(READ), client.execute(STORE)]
        computed = client.query(COMPUTED)
        expect(computed.code == "55000" or computed.rows == [("acme",)], f"a read by a computed name: {computed}")
        client.must("SELECT current_setting('app.defined', true)")
        client.must(f"SET app.tenant = 'mine'; {READ}")
        return [[("acme",)] if reply.code == "55000" and not seen else reply.rows for reply in replies]

    for seen in False, True:
        same([play(server, *how) for how in PLAYS], [play(site.proxy(server), *how, seen) for how in PLAYS])


main(case)
