"""While the synchronous standby is away, a Query of several statements waits for it if one of them only reads by SQL that comes from a table.

So does that of a client with a temporary view or a low level, and a lone read before the node has noticed. One from BEGIN to COMMIT does not.
Control: a lone read, afterwards.
Found by a model that checked the changed tests.
"""

import time

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE history (n int)", "CREATE TABLE report AS SELECT 'TABLE history' AS query")
    server.sql("CREATE FUNCTION run_report() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (TABLE report); END$$")
    node = site.proxy(server)
    viewers = {endpoint: endpoint.wire() for endpoint in (server, node)}
    for viewer in viewers.values():
        viewer.must("CREATE TEMP VIEW own AS TABLE history")
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    early = [] if CONTROL else [endpoint.wire().query("SELECT run_report()", timeout=5).end for endpoint in (node, server)]
    time.sleep(1)  # for the next health check
    queries = ["SELECT run_report()"] if CONTROL else ["BEGIN; SELECT run_report(); COMMIT", "SELECT run_report(); COMMIT; BEGIN"]

    def play(endpoint):
        reads = [(endpoint.wire(), sql) for sql in queries] + [(viewers[endpoint], "TABLE own" if CONTROL else "BEGIN; TABLE own; COMMIT")]
        return [client.query(sql, timeout=5).end for client, sql in reads]

    same(early[1:] + play(server), early[:1] + play(node))


main(case)
