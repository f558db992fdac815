"""A node is stopped for longer than connect-timeout while a health check or its own login is under way. The primary answers that at once. When the node goes on,
it finds its deadline passed, logs an outage and fails /readyz, though the answer lies in its socket. Which it sees first is chance, so there are several nodes.

Control: the same, with a stop of 2 s.
Found by a model testing at the limits.
"""

import signal
import threading
import time

from rig import CONTROL, expect, main


def case(site):
    server, nodes = site.postgres(), []
    for _ in range(4):
        link = site.relay(server)
        nodes.append((site.proxy(link), link))
    server.await_check()
    for node, link in nodes:
        asked, stopped = threading.Event(), threading.Event()

        def hold(direction, _, asked=asked, stopped=stopped):
            if direction == "down":
                asked.set()
                stopped.wait()
            return True

        link.inspect = hold
        assert asked.wait(60)
        node.signal(signal.SIGSTOP)
        stopped.set()
    time.sleep(2 if CONTROL else 12)
    for node, _ in nodes:
        node.signal(signal.SIGCONT)
    unready = sum(node.get("/readyz")[0] == 503 for _ in range(50) for node, _ in nodes)
    server.await_check()
    alarms = sum(node.log().count("cannot reach a writable database") for node, _ in nodes)
    expect(alarms == 0 and unready == 0, f"the logs have {alarms} outages, and /readyz failed {unready} times of 200")


main(case)
