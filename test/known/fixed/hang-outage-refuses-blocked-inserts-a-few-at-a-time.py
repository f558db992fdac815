"""Twenty inserts wait for a locked parent row, and the server stops. All are answered within a few times `backend-wait` (3 s).

Control: the server stops first, so that they never wait for the lock.
"""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Query, expect, main


def outcomes(clients, insert, fault, patience):
    """Sends the insert on each client, runs fault() 1.3 s later, and counts the answers with their times."""

    def run(client):
        began = time.monotonic()
        reply = client.send(Query(insert)).read(upto="EZ", timeout=patience)
        return reply.code or reply.end, round(time.monotonic() - began)

    threading.Timer(1.3, fault).start()
    with ThreadPoolExecutor(len(clients)) as pool:
        return dict(collections.Counter(pool.map(run, clients)))


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", 20, "--park-timeout", "3s", "--backend-wait", "3s")
    server.sql("CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1)", "CREATE TABLE child (id bigserial, parent int REFERENCES parent)")
    insert = "INSERT INTO child (parent) VALUES (1)"
    clients, holder = [node.wire() for _ in range(20)], server.wire()
    for client in clients:
        client.must(insert)
    holder.must("BEGIN; SELECT FROM parent FOR UPDATE")
    if CONTROL:
        server.stop()
    seen = outcomes(clients, insert, time.time if CONTROL else server.stop, 40)
    expect(all(seconds <= 11 for _, seconds in seen), f"(answer, seconds): count = {seen}")


main(case)
