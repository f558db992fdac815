"""A PL/pgSQL block that catches `query_canceled` goes on and commits after the console's KILL, where `pg_terminate_backend` rolls it back.

Control: the block catches another error.
"""

import time

from rig import CONTROL, Query, main, same, until

CAUGHT = "division_by_zero" if CONTROL else "query_canceled"
BLOCK = f"DO $$BEGIN BEGIN PERFORM pg_sleep(20); EXCEPTION WHEN {CAUGHT} THEN NULL; END; INSERT INTO history VALUES (1); END$$"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    node = site.proxy(server)

    def stored(endpoint, kill):
        server.sql("TRUNCATE history")
        client = endpoint.wire().send(Query(BLOCK))
        if not until(lambda: server.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")):
            raise RuntimeError("the block did not start")
        kill(int.from_bytes(client.key[:4], "big"))
        client.read()
        time.sleep(2)
        return server.value("SELECT count(*) FROM history")

    direct = stored(server, lambda pid: server.sql(f"SELECT pg_terminate_backend({pid})"))
    same(direct, stored(node, lambda pid: node.console(f"KILL {pid}")), "rows of the killed client")


main(case)
