"""Two sessions take turns at an exclusive lock, for 0.3 s each. Directly each insert has its place in the queue, and waits for one turn or two.
Through a node only those with a backend get through, and others wait for as long as the locks go on.

Control: the inserts go straight to the database.
Found by a model testing constant DDL.
"""

import concurrent.futures
import threading
import time

from rig import CONTROL, expect, main

INSERT = "INSERT INTO t (k) VALUES ($1)"


def case(site):
    server, over, replies = site.postgres(fsync="off"), threading.Event(), []
    server.sql("CREATE TABLE t (id bigserial, k int)")
    node = site.proxy(server, "--max-backends", 12)
    node.await_merge(lambda: node.wire().execute(INSERT, 1))

    def lock(client):
        while not over.is_set():
            client.must("BEGIN; LOCK t; SELECT pg_sleep(0.3); COMMIT")

    def write(client):
        while not over.wait(0.2):
            began = time.monotonic()
            replies.append((client.execute(INSERT, 1).ok, time.monotonic() - began))

    with concurrent.futures.ThreadPoolExecutor(102) as pool:
        for _ in range(2):
            pool.submit(lock, server.wire())
        for _ in range(100):
            pool.submit(write, (server if CONTROL else node).wire())
        time.sleep(10)
        over.set()
    failed, longest = sum(not ok for ok, _ in replies), max(took for _, took in replies)
    expect(not failed and longest < 5, f"{failed} of {len(replies)} inserts failed, and one took {longest:.1f} s")
    return f"{len(replies)} inserts, the longest in {longest:.1f} s"


main(case)
