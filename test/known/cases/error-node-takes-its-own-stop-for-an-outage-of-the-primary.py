"""A node is stopped for 12 s while a health check is under way. The primary answers that at once. When the node goes on, it finds its deadline
passed, logs "cannot reach a writable database" as an error, and fails /readyz, though the answer lies in its socket. That lasts for 0.1 to 0.3 s.
Under load a login got 57P03 in two of sixteen such stops. No row was lost, and no connected client got an error. It is a small fault.

Who meets it: a node whose machine is frozen or moved for longer than connect-timeout. The relay here only makes sure that a check is under way.
Control: the same, with a stop of 2 s.
Cause: upstream/primary/check.go, Check, takes any context.DeadlineExceeded for the server's silence, also if it was the node that did not run.
Fix to consider: when a deadline has passed, first read what has arrived. Or have a ticker show that the node itself was away, and then begin
  the waits for checks and logins anew.
Shows by chance.
Found by a model testing at the limits.
"""

import signal
import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    link = site.relay(server)
    node = site.proxy(link)
    for _ in range(3):
        time.sleep(2)
        link.down.clear()
        time.sleep(0.7)
        node.signal(signal.SIGSTOP)
        link.down.set()
        time.sleep(2 if CONTROL else 12)
        node.signal(signal.SIGCONT)
    unready = sum(node.get("/readyz")[0] == 503 for _ in range(200))
    alarms = node.log().count("cannot reach a writable database")
    told = f"after three stops the log has {alarms} outages, and /readyz failed {unready} times of 200 after the last"
    expect(alarms == 0 and unready == 0, told)
    return told


main(case)
