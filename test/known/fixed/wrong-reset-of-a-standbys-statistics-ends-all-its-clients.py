"""`pg_stat_reset_shared('bgwriter')` on a standby disconnects every client of a `standby` upstream, at the node's next login there.

The standby has not crashed, restarted or been promoted. From PostgreSQL 17, pg_stat_reset_shared() without an argument resets it too.

Who meets it: plain use: an operator or a monitoring job resets statistics.
Control: no reset.
"""

import time

from rig import CONTROL, expect, main


def case(site):
    primary = site.postgres()
    primary.sql("CREATE ROLE other LOGIN")
    standby = primary.backup(standby=True).start()
    node = site.proxy(standby, "--standby")
    idle, report = node.wire(), node.wire()
    idle.must("SELECT 1")
    report.must("BEGIN; SELECT count(*) FROM pg_class")
    if not CONTROL:
        standby.sql("SELECT pg_stat_reset_shared('bgwriter')")
    node.sql("SELECT 1", user="other")
    time.sleep(1.5)
    replies = [client.query("SELECT 2") for client in (idle, report)]
    expect(all(reply.ok for reply in replies), f"an idle client and one in a transaction got {replies}")


main(case)
