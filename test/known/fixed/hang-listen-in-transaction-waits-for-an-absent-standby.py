"""The COMMIT of `BEGIN; LISTEN` returns, though a writer that has sent a NOTIFY waits for a synchronous standby that is away.

Control: the writer sends no NOTIFY.
"""

import time

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE jobs (n int)")
    node = site.proxy(server)
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    time.sleep(1)
    writer = server.wire().send(Query("INSERT INTO jobs VALUES (1)" + ("" if CONTROL else "; NOTIFY jobs")))
    assert until(lambda: server.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))

    def play(endpoint):
        client = endpoint.wire(statement_timeout="2000")
        client.must("BEGIN")
        client.must("LISTEN jobs")
        return client.query("COMMIT", timeout=8).end

    same(play(server), play(node))
    writer.close()


main(case)
