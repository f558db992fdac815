"""A DO block of 175 KB, which the server runs in 10 ms, takes a node past 1 GB in two seconds, where a memory cap kills it.

It has a format() that quotes one long constant many times, in a branch that never runs.
Who meets it: contrived, but any client can send it.
Control: the constant is short.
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
    constant, pattern = "a" * (1 if CONTROL else 100_000), "%1$L" * 20_000
    text = f"DO $$DECLARE x text := '{constant}'; BEGIN IF random() > 2 THEN EXECUTE format('{pattern}', x); END IF; END$$"
    bystander = node.wire()
    direct, proxied = (endpoint.wire().query(text, timeout=60) for endpoint in (server, node))
    other = bystander.query("SELECT 2")
    expect(other.ok, f"a text of {len(text) >> 10} KB took the node past {CAP} MB, and it was killed; another client got: {other}")
    same(direct.gist, proxied.gist)


main(case)
