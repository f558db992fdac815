"""12,000 clients add to one counter by an upsert, 6,000 times a second, through four nodes, with commits of 10 ms. They keep up. Somebody
holds the row for 2 s. The rate then stays at a tenth for 30 s, and the rows that met the lock wait all that time while newer ones pass them.
It ends only as 1,200 to 3,600 valid rows get 53000. Three nodes needed 20 s, and with commits of 5 ms 4 s; twelve with 5 ms needed 21 s.

Control: the same backlog, made by stopping the nodes for those 2 s. It is folded, and gone within a second or two.
Found by a model testing at the limits.
"""

import collections
import heapq
import random
import resource
import selectors
import signal
import time

from rig import CONTROL, Query, expect, main

NODES, CLIENTS, RATE, LOCK, SECONDS = 4, 12000, 6000, (9, 11), 51
UPSERT = Query("INSERT INTO counters VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = counters.n + 1")


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (CLIENTS + 2000,) * 2)
    server = site.postgres(max_connections=100, commit_delay=10000, commit_siblings=0)  # as with a distant standby
    server.sql("CREATE TABLE counters (id int PRIMARY KEY, n bigint NOT NULL)", "INSERT INTO counters VALUES (1, 0)")
    nodes, holder = [site.proxy(server) for _ in range(NODES)], server.wire()
    clients = [nodes[n % NODES].wire() for n in range(CLIENTS)]
    ready, period = selectors.DefaultSelector(), CLIENTS / RATE
    for n, client in enumerate(clients):
        ready.register(client.socket, selectors.EVENT_READ, n)
    if CONTROL:
        steps = [lambda number=number: [node.signal(number) for node in nodes] for number in (signal.SIGSTOP, signal.SIGCONT)]
    else:
        steps = [lambda: holder.send(Query("BEGIN; SELECT FROM counters FOR UPDATE")), lambda: holder.send(Query("COMMIT"))]
    events, began = list(zip(LOCK, steps)), time.monotonic()
    due, sent, stored, errors = [(2 * period * n / CLIENTS, n) for n in range(CLIENTS)], {}, [], collections.Counter()
    while (now := time.monotonic() - began) < SECONDS or sent and now < SECONDS + 35:
        if events and now > events[0][0]:
            events.pop(0)[1]()
        while due and due[0][0] <= now < SECONDS:
            n = heapq.heappop(due)[1]
            clients[n].send(UPSERT)
            sent[n] = now
        for key, _ in ready.select(0.002):
            reply, now, asked = clients[key.data].read(), time.monotonic() - began, sent.pop(key.data)
            stored.append((asked, now)) if reply.ok else errors.update([reply.code])
            heapq.heappush(due, (max(now, asked + period * random.uniform(0.5, 1.5)), key.data))
    if sent or int(server.value("SELECT n FROM counters")) != len(stored):
        raise RuntimeError(f"{len(sent)} unanswered, {len(stored)} confirmed, and the counter is {server.value('SELECT n FROM counters')}")
    left = [at for asked, at in stored if asked < LOCK[1] and at > LOCK[1] + 8]
    last = max(at for asked, at in stored if asked < LOCK[1])
    told = (
        f"{len(left)} rows from before the hold's end still waited 8 s after it, and the last for {last - LOCK[1]:.0f} s, while "
        f"{sum(LOCK[1] < asked and at < last for asked, at in stored)} later ones were stored; errors {dict(errors)}; "
        f"rows a second, for each 3 s: {[sum(t <= at < t + 3 for _, at in stored) // 3 for t in range(0, SECONDS, 3)]}"
    )
    expect(len(left) < 100 and not errors, told)
    return told


main(case)
