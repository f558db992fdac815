"""A drain never ends by itself if the primary is silent and an idle client has once called pg_backend_pid().

No statement is running and nothing is uncertain, yet the node waits out drain-timeout and exits with 1.

Control: the client runs SELECT 1 in place of SELECT pg_backend_pid().
"""

import signal
import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    link = site.relay(server)
    node = site.proxy(link, "--drain-timeout", "60s")
    client = node.wire()
    client.must("SELECT 1" if CONTROL else "SELECT pg_backend_pid()")
    time.sleep(1)  # the node's own work behind that reply
    link.up.clear()
    link.down.clear()
    if not until(lambda: not node.ready(), 40):
        raise RuntimeError("the node has not noticed the outage")
    time.sleep(2)  # an idle client looks at its backend now and then
    began = time.monotonic()
    node.signal(signal.SIGTERM)
    status = node.process.wait()
    expect(
        status == 0, f"with one idle client the drain took {time.monotonic() - began:.0f} s, and the exit status is {status}; the client got {client.read()}"
    )


main(case)
