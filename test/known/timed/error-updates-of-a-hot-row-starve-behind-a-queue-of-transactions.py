"""Eight transactions take turns at one row, for 0.1 s each. Thirty clients update that row in autocommit, with a statement_timeout of 6 s.
Directly each has its place in the row's queue, and is done in one or two seconds. Through a node only two a round get a place, though it has dozens
of free backends. The others starve for as long as the transactions go on, and get 57014. With no timeout, most of 200 clients waited all of 20 s.

Control: one transaction at a time, so that the queue is shorter than a flush's longest wait.
Found by a model testing hot and blocked rows.
"""

import concurrent.futures
import threading
import time

from rig import CONTROL, expect, main, until

UPDATE = "UPDATE stock SET n = n + 1 WHERE id = $1"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE stock (id int PRIMARY KEY, n bigint); INSERT INTO stock VALUES (1, 0)")
    node = site.proxy(server)

    def play(endpoint):
        over = threading.Event()

        def transact(client):
            while not over.is_set():
                client.must("BEGIN; SELECT FROM stock WHERE id = 1 FOR UPDATE")
                time.sleep(0.1)
                client.must("COMMIT")
                time.sleep(0.02)

        def update(client):
            while not over.is_set():
                began = time.monotonic()
                replies.append((client.execute(UPDATE, 1).code, time.monotonic() - began))

        replies = []
        with concurrent.futures.ThreadPoolExecutor(40) as pool:
            for _ in range(30):
                pool.submit(update, endpoint.wire(statement_timeout="6s"))
            assert until(lambda: len(replies) > 1000)
            for _ in range(1 if CONTROL else 8):
                pool.submit(transact, server.wire())
            time.sleep(9)
            over.set()
        return sum(code == "57014" for code, _ in replies), round(max(took for _, took in replies), 1)

    direct, proxied = play(server), play(node)
    assert direct[0] == 0, direct
    expect(proxied[0] == 0, f"timeouts, and the longest wait: direct {direct}, through the proxy {proxied}")
    return f"direct {direct}, through the proxy {proxied}"


main(case)
