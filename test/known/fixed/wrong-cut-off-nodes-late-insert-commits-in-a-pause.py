"""A balancer holds back all that a node sends, and the node is killed. Its backends are idle and outside transactions,
so the next node's PAUSE returns. Then an insert arrives, and is stored. Once the links have ended, PAUSE must succeed.

Control: the links are not held.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v text)", "CREATE ROLE proxy LOGIN")
    link = site.relay(server)
    node = site.proxy(link.url("proxy"))
    client, sent = node.wire(), []
    node.await_merge(lambda: client.must("INSERT INTO t VALUES ('early')"))
    link.inspect = lambda _, data: sent.append(data) or True
    if not CONTROL:
        link.up.clear()
        link._break = lambda *ends: link.up.wait() and type(link)._break(*ends)  # the end of a connection comes behind its data
    client.send(Query("INSERT INTO t VALUES ('belated')"))
    assert until(lambda: any(b"belated" in data for data in sent), 60)
    node.process.kill(), node.process.wait()
    console = site.proxy(server.url("proxy"), "--pause-timeout", "1s").wire("proxy", "pgcarpool")
    paused, before = console.query("PAUSE", timeout=60), server.sql("TABLE t")
    link.up.set()
    expect(until(lambda: console.query("PAUSE", timeout=60).ok, 60), "PAUSE fails although the links have ended")
    expect(paused.code == "55000" or paused.ok and not until(lambda: server.sql("TABLE t") != before, 3), f"PAUSE gave {paused}, and then a row was stored")


main(case)
