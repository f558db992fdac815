"""A role with CONNECTION LIMIT 20 is used through two nodes. Eleven workers on the first hold advisory locks, and the second is busy.
The first's other clients must be served.

Control: the workers hold no locks.
Found by a model testing new fixes of the pool.
"""

import threading
import time

from rig import CONTROL, expect, main, until

LIMIT, PINS, NODES = 20, 11, 2


def case(site):
    server = site.postgres(max_connections=200)
    server.sql(f"CREATE ROLE app LOGIN CONNECTION LIMIT {LIMIT}", "CREATE TABLE t AS SELECT 1 AS n", "GRANT ALL ON t TO app")
    first, *others = [site.proxy(server, "--backend-wait=10s") for _ in range(NODES)]
    server.await_check()
    workers = [first.wire(user="app") for _ in range(PINS)]
    for n, worker in enumerate(workers):
        worker.must("TABLE t" if CONTROL else f"SELECT pg_advisory_lock({n})")
    over, log = threading.Event(), []

    def work(client, on):
        while not over.is_set():
            sent = time.monotonic()
            reply = client.query("BEGIN; SELECT n, pg_sleep(0.02) FROM t; COMMIT", timeout=40)
            log.append((on, time.monotonic(), time.monotonic() - sent, reply))
            if reply.end != "I":
                return

    def start(node, count):
        for client in [node.wire(user="app") for _ in range(count)]:
            threading.Thread(target=work, args=(client, node), daemon=True).start()

    start(first, 3)
    assert until(lambda: len(log) > 100, 30)
    began = time.monotonic()
    for node in others:
        start(node, 30)
    until(lambda: any(not entry[3].ok for entry in log), 30, 0.2)
    over.set()
    failed = [entry for entry in log if not entry[3].ok]
    done = [sum(on is node and reply.ok and at > time.monotonic() - 8 for on, at, _, reply in log) for node in (first, *others)]
    told = f"transactions on each node in the last 8 s: {done}; longest wait {max(entry[2] for entry in log):.1f} s; errors {[entry[3] for entry in failed[:1]]} after {time.monotonic() - began:.0f} s"
    expect(not failed, told)
    return told


main(case)
