"""A SET gets no backend within backend-wait or its statement_timeout, or is cancelled while it waits with a query behind it. Its session ends. Directly it never waits.

Control: the node is not paused.
"""

from rig import CONTROL, Query, expect, main


def case(site):
    node = site.proxy(site.postgres(), "--backend-wait", "30s" if CONTROL else "3s")
    client = node.wire()
    if not CONTROL:
        node.console("PAUSE")
    reply = client.send(Query("SET search_path = tenant")).read()
    expect(reply.end == "I", f"the SET got {reply}")


main(case)
