"""A client with an idle_session_timeout of 20 s asks for pg_backend_pid(), and idles. After 12 s the node takes that backend back, as for a crowd
or a brief PAUSE. The timeout starts anew, so the client outlives it by as much.

Promise: P41, P15.
Cause: session/client.go, wait leaves that time to a pinned backend. yieldShown (shown.go) gives the backend up without setting idleSince.
Control: the client does not ask for its ID.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    node = site.proxy(site.postgres(), "--max-backends", 24)
    client = node.wire()
    client.must("SET idle_session_timeout = '20s'")
    client.must("SELECT 2" if CONTROL else "SELECT pg_backend_pid()")
    began = time.monotonic()
    time.sleep(12)
    node.console("PAUSE")
    until(lambda: not node.console("SHOW PINS"))
    node.console("RESUME")
    reply, took = client.read(timeout=60), time.monotonic() - began
    expect(reply.code == "57P05" and took < 31, f"after {took:.1f} s the client got {reply}")


main(case)
