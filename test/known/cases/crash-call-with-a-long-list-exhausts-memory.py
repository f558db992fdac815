"""A query of 16 MB with one call of very many arguments, which the server refuses at once, takes a node past 1 GB, where a memory cap kills it.

Who meets it: contrived, but any client can send it.
Control: the same list stands behind IN.
"""

import contextlib
import threading
import time

from rig import CONTROL, expect, main, same

CAP = 1024  # megabytes, as in packaging/kubernetes.yaml


def cap_memory(node):
    with contextlib.suppress(OSError):  # the node has ended
        while node.megabytes() <= CAP:
            time.sleep(0.005)
        node.process.kill()


def case(site):
    server = site.postgres(log_min_error_statement="panic")
    node = site.proxy(server, env={"GOMEMLIMIT": f"{CAP * 9 // 10}MiB"})
    threading.Thread(target=cap_memory, args=(node,), daemon=True).start()
    text = "x; SELECT " + ("1 IN" if CONTROL else "greatest") + "(" + "1," * (8 << 20) + "1)"
    bystander = node.wire()
    direct, proxied = (endpoint.wire().query(text, timeout=60) for endpoint in (server, node))
    other = bystander.query("SELECT 2")
    expect(other.ok, f"a text of {len(text) >> 10} KB took the node past {CAP} MB, and it was killed; another client got: {other}")
    same(direct.gist, proxied.gist)


main(case)
