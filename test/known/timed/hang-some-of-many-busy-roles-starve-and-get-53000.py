"""With 260 busy roles on 24 backends, some inserts waited 30 s and got 53000, since nearly every request cost a login.

Each role has one reader and one writer.

Control: there are 40 roles, so all queues fit into the window.
"""

import collections
import resource
import selectors
import time

from rig import CONTROL, Query, expect, main

ROLES, EACH, SECONDS = 40 if CONTROL else 260, 2, 50


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)", "GRANT ALL ON t TO public", *(f"CREATE ROLE r{n} LOGIN" for n in range(ROLES)))
    node = site.proxy(server, "--max-backends", 24)
    texts = ["SELECT 2", "INSERT INTO t VALUES (1)"]
    clients = [(node.wire(f"r{n}"), Query(texts[i % len(texts)]), n) for n in range(ROLES) for i in range(EACH)]
    ready, sent, codes, waits, served = selectors.DefaultSelector(), {}, collections.Counter(), [], [0] * ROLES
    for client, query, role in clients:
        ready.register(client.socket, selectors.EVENT_READ, (client, query, role))
        sent[client.send(query)] = time.monotonic()
    end = time.monotonic() + SECONDS
    while time.monotonic() < end:
        for key, _ in ready.select(1):
            client, query, role = key.data
            codes[client.read().code] += 1
            served[role] += 1
            waits.append(time.monotonic() - sent[client])
            sent[client.send(query)] = time.monotonic()
    told = f"the answers were {dict(codes)}, and the longest wait {max(waits):.1f} s"
    expect(set(codes) == {None}, told)
    return told


main(case)
