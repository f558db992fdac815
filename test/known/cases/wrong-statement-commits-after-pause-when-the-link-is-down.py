"""The balancer between a node and a healthy primary dies under a running write; PAUSE returns at once, and the write commits afterwards.

Its client has had 08007. Control: the link comes back at once, and PAUSE then waits for the statement.
"""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (a int)")
    relay = site.relay(server)
    node = site.proxy(relay)
    client, console, direct = node.wire(), node.wire(database="pgcarpool"), server.wire()
    client.send(Query("INSERT INTO t SELECT 1 FROM pg_sleep(0.9)"))
    until(lambda: direct.must("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
    relay.inspect = lambda direction, data: CONTROL
    relay.cut()
    answer = client.read()
    if not console.query("PAUSE", timeout=5).ok:
        return "PAUSE waits"
    before = direct.must("SELECT count(*) FROM t")
    time.sleep(2)
    after = direct.must("SELECT count(*) FROM t")
    expect(before == after, f"{before} rows when PAUSE returned, {after} later; the client got {answer.code}")


main(case)
