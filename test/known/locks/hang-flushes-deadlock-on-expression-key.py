"""Upserts on a key such as lower(email), through two nodes, deadlock each other until a timeout; direct single-row upserts never can.

Control: all clients spell the keys in lower case.
"""

import random
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

UPSERT = "INSERT INTO login (email, n) VALUES ($1, 1) ON CONFLICT (lower(email)) DO UPDATE SET n = login.n + 1"
CIRCLE = "SELECT FROM pg_stat_activity, unnest(pg_blocking_pids(pid)) AS holder WHERE pid = ANY (pg_blocking_pids(holder))"
ROUNDS = 1000


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE login (email text, n int)", "CREATE UNIQUE INDEX ON login (lower(email))")
    nodes = [site.proxy(server) for _ in range(2)]
    watcher, clients = server.wire(), [node.wire() for _ in range(30) for node in nodes]
    spellings = [str.lower] if CONTROL else [str.lower, str.upper]

    circles = 0
    for number in range(1, ROUNDS + 1):
        for client in clients:
            email = random.choice(spellings)(f"user{random.randrange(60)}@example.com")
            client.send(Parse(UPSERT), Bind(email), Execute(), SYNC)
        time.sleep(0.03)
        circles += bool(watcher.must(CIRCLE))
        if not all(client.read().ok for client in clients):
            raise RuntimeError("an upsert failed")
        expect(circles < 3, f"in {circles} of {number} rounds, backends waited for each other in a circle")


main(case)
