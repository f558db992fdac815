"""240 tenants of one role each log in with a search_path of their own, and run short transactions. 8,000 clients of that role with no
parameters then send one transaction each. All must be answered.

Control: all tenants have the same search_path.
Found by a model testing tenants whose login settings differ.
"""

import resource
import threading
import time

from rig import CONTROL, Query, expect, main, until

WORK = "BEGIN; SELECT count(*) FROM t; COMMIT"


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = site.postgres(max_connections=100)
    server.sql("CREATE TABLE t (k int)")
    node, waits, over = site.proxy(server), [], threading.Event()
    crowd = [node.wire(timeout=60) for _ in range(8000)]

    def tenant(client):
        while not over.wait(0.1):
            began = time.monotonic()
            client.query(WORK)
            waits.append(time.monotonic() - began)

    for client in [node.wire(search_path=f"t{0 if CONTROL else i},public", timeout=60) for i in range(240)]:
        threading.Thread(target=tenant, args=(client,), daemon=True).start()
    assert until(lambda: len(waits) > 1000, 60)
    waits.clear()
    began = time.monotonic()
    for client in crowd:
        client.send(Query(WORK))
    failed = [reply.code for client in crowd if not (reply := client.read()).ok]
    took, served = time.monotonic() - began, sorted(waits) or [0]
    over.set()
    note = (
        f"the crowd took {took:.1f} s, and {len(failed)} got {set(failed) or 'errors'}. Meanwhile tenants ran {len(served)}, the slowest in {served[-1]:.1f} s"
    )
    expect(not failed, note)
    return note


main(case)
