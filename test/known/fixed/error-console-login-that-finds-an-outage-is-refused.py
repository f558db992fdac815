"""The primary dies, and an operator logs in to the console before the node's next health check. That login gets 57P03, though a standby could judge it.

Control: the node has noticed first.
Found by a model looking into a test that failed by chance.
"""

import os
import signal

from rig import CONTROL, HOST, Refused, expect, main, until


def case(site):
    primary = site.postgres()
    standby = primary.backup(standby=True).start()
    link = site.relay(primary)
    node = site.proxy(f"postgres://postgres@{HOST}:{link.port},{HOST}:{standby.port}/postgres?sslmode=disable")
    primary.await_check()
    with open(f"{primary.data}/postmaster.pid") as file:
        os.kill(int(file.readline()), signal.SIGQUIT)
    link.inspect = lambda *_: False
    link.cut()
    assert until(lambda: not CONTROL or "it is a standby" in node.get("/readyz")[1], 60)
    try:
        node.console("SHOW VERSION")
    except Refused as refusal:
        expect(False, f"the operator gets {refusal.args[0]}")


main(case)
