"""The primary crashes and recovers, and its synchronous standby follows it again before the node has looked, as on a busy machine.
A merged writer whose last row is younger than the last health check is ended with 57P01, though that row has waited for this standby.

Control: the node runs meanwhile.
Found by a model looking into a campaign that failed by chance.
"""

import signal

from rig import CONTROL, SynchronousPair, expect, main, until


def case(site):
    pair = SynchronousPair(site, track_commit_timestamp="on", wal_retrieve_retry_interval="100ms")
    for _ in range(2):
        pair.primary.await_check()
    pair.node.await_merge(lambda: pair.client.must("INSERT INTO t VALUES ('early')"))
    pair.hold_checks()
    pair.client.must("INSERT INTO t VALUES ('last')")
    if not CONTROL:
        pair.node.signal(signal.SIGSTOP)
    pair.primary.stop("immediate")
    pair.link.inspect = lambda *_: True
    pair.link.cut()
    assert until(lambda: not CONTROL or "it is a standby" in pair.node.get("/readyz")[1], 60)
    pair.primary.start().sql("INSERT INTO t VALUES ('after')")
    pair.node.signal(signal.SIGCONT)
    assert until(lambda: len(pair.node.taken()) == 2 and pair.node.ready(), 60), pair.node.get("/readyz")
    reply = pair.client.query("INSERT INTO t VALUES ('again')")
    expect(reply.ok, f"the writer gets {reply}")


main(case)
