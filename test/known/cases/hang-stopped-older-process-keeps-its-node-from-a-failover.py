"""After an upgrade the older process is stopped, as by SIGSTOP, and the primary fails. The newest takes no successor until that one has left the old.

Control: the older process runs.
Found by a model reading the manual's limits.
"""

import signal

from rig import CONTROL, SynchronousPair, expect, main, until


def case(site):
    pair = SynchronousPair(site)
    pair.node.console("UPGRADE")
    pair.primary.await_check()
    if not CONTROL:
        pair.node.signal(signal.SIGSTOP)
    pair.primary.stop("immediate")
    pair.standby.promote()
    assert until(lambda: pair.standby.port in pair.node.taken() or "waiting for an older process" in pair.node.log(), 60)
    expect(pair.standby.port in pair.node.taken(), "the node waits for its older process")


main(case)
