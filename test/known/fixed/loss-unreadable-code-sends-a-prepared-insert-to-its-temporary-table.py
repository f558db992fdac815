"""In one call, dynamic SQL makes a temporary t and executes a prepared insert into t. Directly the row goes to the permanent table.

Who meets it: contrived.
Control: the client has had no temporary table, so the server plans anew too.
"""

from rig import CONTROL, main, same, until

RUN = "CREATE FUNCTION run() RETURNS void LANGUAGE plpgsql AS $$DECLARE q text; BEGIN SELECT command INTO q FROM commands; EXECUTE q; END$$"


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE t (v text)", "CREATE TABLE commands AS SELECT 'CREATE TEMP TABLE t (v text); EXECUTE p' command", RUN)
    server.sql("CREATE ROLE app LOGIN; GRANT ALL ON t, commands TO app")

    def play(endpoint, value):
        client = endpoint.wire(user="app")
        if not CONTROL:
            client.must("CREATE TEMP TABLE scratch () ON COMMIT DROP")
        client.must("SELECT FROM t")
        if endpoint is not server:  # so that it moves to a backend with no temporary schema
            server.sql("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'app'")
            assert until(lambda: client.query("SELECT FROM t").ok)
        for sql in f"PREPARE p AS INSERT INTO t VALUES ('{value}')", "EXECUTE p", "SELECT run()":
            client.must(sql)
        return server.value(f"SELECT count(*) FROM t WHERE v = '{value}'")

    same(play(server, "direct"), play(site.proxy(server), "node"), "rows in the permanent table")


main(case)
