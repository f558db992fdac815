"""6,000 clients update one row, 1,000 times a second in all, with a peak of three seconds. One node merges that with ease. Three nodes stop merging
it, mostly even before the peak, and never begin again: they do under 200 a second, updates wait for 30 s and get 53300, and the role's
transactions on other rows wait for 30 s too. It lasts for as long as the load does.

With six nodes and commits of 2 ms, a steady 3,000 a second at 30 ms fell by itself to 340 a second at 28 s, for the rest of the run.

Control: the same clients, load and peak through one node.
Found by a model testing at the limits.
"""

import collections
import heapq
import random
import resource
import selectors
import time

from rig import CONTROL, Query, expect, main

NODES, CLIENTS, RATE, PEAK, SECONDS = 1 if CONTROL else 3, 6000, 1000, (9, 12), 54
UPDATE = Query("UPDATE counters SET n = n + 1 WHERE id = 1")


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = site.postgres(max_connections=100, commit_delay=5000, commit_siblings=0)  # a commit takes 5 ms, as with a distant standby
    server.sql("CREATE TABLE counters (id int PRIMARY KEY, n bigint NOT NULL)", "INSERT INTO counters VALUES (1, 0), (2, 0)")
    nodes = [site.proxy(server) for _ in range(NODES)]
    clients, bystander = [nodes[n % NODES].wire() for n in range(CLIENTS)], nodes[0].wire()
    ready, period = selectors.DefaultSelector(), CLIENTS / RATE
    for n, client in enumerate(clients):
        ready.register(client.socket, selectors.EVENT_READ, n)
    began, peaked = time.monotonic(), False
    due, sent, stored, errors = [(period * n / CLIENTS, n) for n in range(CLIENTS)], {}, [], collections.Counter()
    while (now := time.monotonic() - began) < SECONDS:
        if not peaked and now > PEAK[0]:
            due, peaked = [(now, n) for _, n in due], True
        while due and due[0][0] <= now:
            n = heapq.heappop(due)[1]
            clients[n].send(UPDATE)
            sent[n] = now
        for key, _ in ready.select(0.002):
            reply, now = clients[key.data].read(), time.monotonic() - began
            stored.append(now) if reply.ok else errors.update([reply.code])
            pause = 0 if PEAK[0] < now < PEAK[1] else period * random.uniform(0.5, 1.5)
            heapq.heappush(due, (max(now, sent.pop(key.data) + pause), key.data))
    passed = sum(node.count('pgcarpool_inserts_total{outcome="passed"') for node in nodes)
    asked = time.monotonic()
    other = bystander.query("BEGIN; UPDATE counters SET n = n + 1 WHERE id = 2; COMMIT", timeout=40)
    rates = [sum(at <= t < at + 3 for t in stored) // 3 for at in range(0, SECONDS, 3)]
    told = (
        f"updates a second, for each 3 s: {rates}; {passed:.0f} passed through, {len(sent)} wait at the end, errors {dict(errors)}; "
        f"a transaction on another row then took {time.monotonic() - asked:.1f} s ({other.code or 'ok'})"
    )
    expect(sum(rates[-5:]) / 5 > RATE * 0.7 and len(sent) < CLIENTS / 4, told)
    return told


main(case)
