"""The first PAUSE after an upgrade takes a direct client's long statement for the older process's, though it began after that had left.

Control: there is no such statement.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(log_statement="all")
    node, job = site.proxy(server, "--pause-timeout", "1s"), server.wire()
    node.console("UPGRADE")
    # Each process looks for orphans at its start, and the new one again once the old one has left.
    expect(until(lambda: server.log().count("AS blocked") >= 3, 60), "the old process was not missed")
    if not CONTROL:
        job.send(Query("SELECT pg_sleep(600)"))
        assert until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 60)
    reply = node.wire(database="pgcarpool").query("PAUSE", timeout=60)
    expect(reply.ok, f"PAUSE gave {reply}")


main(case)
