"""A client with an idle_session_timeout of 20 s asks for pg_backend_pid(), and idles. After 12 s comes a brief PAUSE.
The timeout must not start anew.

Promise: P41, P15.
Control: the client does not ask for its ID.
"""

import time

from rig import CONTROL, expect, main


def case(site):
    node = site.proxy(site.postgres(), "--max-backends", 24)
    client = node.wire()
    client.must("SET idle_session_timeout = '20s'")
    client.must("SELECT 2" if CONTROL else "SELECT pg_backend_pid()")
    began = time.monotonic()
    time.sleep(12)
    node.console("PAUSE")
    node.console("RESUME")
    reply, took = client.read(timeout=60), time.monotonic() - began
    expect(reply.code == "57P05" and took < 31, f"after {took:.1f} s the client got {reply}")


main(case)
