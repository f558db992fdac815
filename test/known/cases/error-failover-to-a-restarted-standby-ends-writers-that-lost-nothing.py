"""The synchronous standby restarts just behind the primary's crash, and is promoted. Nothing shows that it is still the same copy, so a client whose rows it has is ended.

A direct client would be too.
Control: the standby does not restart.
Found by a model checking a record of clients under faults.
"""

from rig import CONTROL, SynchronousPair, expect, main, until


def case(site):
    pair = SynchronousPair(site)
    pair.primary.await_check()
    pair.node.await_merge(lambda: pair.client.must("INSERT INTO t VALUES ('last')"))
    pair.primary.stop("immediate")
    if not CONTROL:
        pair.standby.stop()
        pair.standby.start()
    pair.standby.promote()
    assert until(lambda: pair.standby.port in pair.node.taken() or pair.node.awaits_operator(), 60)
    if pair.standby.port not in pair.node.taken():
        pair.node.use(pair.standby)
    assert until(pair.node.ready, 60)
    reply = pair.client.query("TABLE t")
    expect(reply.ok, f"the writer gets {reply}")


main(case)
