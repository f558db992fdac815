"""PAUSE takes a direct client's long statement for an older process's: one that spans an upgrade, or one that began after that process was killed.

The node has the default orphan-wait, and an ordinary role.
Control: there are no such statements.
"""

import os
import re
import signal

from rig import CONTROL, Query, expect, main, until

LOOK = "l.virtualxid = l.virtualtransaction"  # a node asks the server for orphans


def case(site):
    server = site.postgres(log_statement="all")
    server.sql("CREATE ROLE proxy LOGIN")
    node = site.proxy(server.url("proxy"), "--pause-timeout", "1s", "--orphan-wait", "1.5s")

    def console(command):
        reply = node.wire("proxy", "pgcarpool").query(command, timeout=60)
        expect(reply.ok, f"{command} gave {reply}")

    def begin_job():
        if not CONTROL:
            server.wire().send(Query("SELECT pg_sleep(600)"))
            assert until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 60)

    console("PAUSE; RESUME")  # so that the start has left no suspect
    begin_job()
    console("UPGRADE")
    assert until(lambda: "has no clients left" in node.log(), 60)
    console("PAUSE; RESUME")

    server.sql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
    second, client = int(re.search(r"process=(\d+)", node.log())[1]), node.wire()
    client.must("CREATE TEMP TABLE kept ()")
    console("UPGRADE")
    looks = server.log().count(LOOK)
    os.kill(second, signal.SIGKILL)
    expect(until(lambda: server.log().count(LOOK) > looks + 1, 60), "the killed process was not missed")
    begin_job()
    console("PAUSE")


main(case)
