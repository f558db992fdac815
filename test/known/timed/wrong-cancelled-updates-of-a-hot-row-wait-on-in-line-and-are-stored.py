"""Thirty clients update a hot counter. One transaction locks it for a second, and another just afterwards for 2.1 s. At 0.8 s of that, all clients cancel.
Directly each gets 57014 at once, and nothing is stored. Through a node most wait on for the lock, and are stored 1.3 s after their cancel.

Control: there is no first transaction.
Found by a model testing hot and blocked rows.
"""

import concurrent.futures
import threading
import time

from rig import CONTROL, expect, main, until

LOCK = "BEGIN; SELECT FROM stock WHERE id = 1 FOR UPDATE"


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE stock (id int PRIMARY KEY, n bigint); INSERT INTO stock VALUES (1, 0)")
    node = site.proxy(server)

    def play(endpoint):
        over, replies, holder = threading.Event(), [], server.wire()
        clients = [endpoint.wire() for _ in range(30)]

        def update(client):
            while not over.is_set():
                replies.append(code := client.execute("UPDATE stock SET n = n + 1 WHERE id = $1", 1).code)
            return code, time.monotonic()

        with concurrent.futures.ThreadPoolExecutor(30) as pool:
            runs = [pool.submit(update, client) for client in clients]
            until(lambda: len(replies) > 2000)
            if not CONTROL:
                holder.must(LOCK)
                time.sleep(1)
                holder.must("COMMIT")
                time.sleep(0.5)
            holder.must(LOCK)
            time.sleep(0.8)
            over.set()
            cancelled = time.monotonic()
            for client in clients:
                client.cancel()
            time.sleep(max(0.6, cancelled + 1.3 - time.monotonic()))
            holder.must("COMMIT")
        ends = [run.result() for run in runs]
        return sum(code is None for code, _ in ends), round(max(at for _, at in ends) - cancelled, 1)

    direct, proxied = play(server), play(node)
    note = f"stored after their cancel, and seconds to the last answer: direct {direct}, through the proxy {proxied}"
    expect(proxied[0] == 0, note)
    return note


main(case)
