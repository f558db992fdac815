"""One tenant's schema is dropped, renamed, or closed by REVOKE USAGE, and its clients go on trying. For up to a minute the node never
finds that tenant's plan stale. Each of its rows joins the shared queue, rolls the whole flush back three times, and has up to 64 rows
of OTHER tenants replayed alone. Dozens of backends are closed and opened. All answers are right, but every tenant is slow: with pgbench,
100 tenants and 400 clients fell from 36,000 rows a second to 7,400 and then 13,600, and their mean wait rose from 10 ms to 53 and 29.

Control: only the tenant's table is dropped. One flush rolls back, and the others lose nothing.
Found by a model testing tenants and bad rows.
"""

import signal
import time

from rig import CONTROL, Query, expect, main

TENANTS, EACH = 50, 2
ADD = "INSERT INTO events (n) VALUES (1) RETURNING id"


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*(f"CREATE SCHEMA s{n}; CREATE TABLE s{n}.events (id bigserial PRIMARY KEY, n int)" for n in range(TENANTS)))
    node = site.proxy(server)
    clients = [node.wire() for _ in range(TENANTS * EACH)]
    for n, client in enumerate(clients):
        client.must(f"SET search_path = s{n % TENANTS}")

    def play(seconds):
        """Returns the rows of the other tenants, how many of those were not merged, and the rollbacks."""
        counters = 'pgcarpool_inserts_total{outcome="merged"', 'pgcarpool_flushes_total{outcome="rolled_back"'
        before, good, end = [node.count(name) for name in counters], 0, time.monotonic() + seconds
        while time.monotonic() < end:
            node.signal(signal.SIGSTOP)
            for client in clients:
                client.send(Query(ADD))
            node.signal(signal.SIGCONT)
            for n, client in enumerate(clients):
                reply = client.read()
                assert reply.ok or n % TENANTS == 7, reply
                good += reply.ok
        merged, rollbacks = (int(node.count(name) - old) for name, old in zip(counters, before))
        return good, good - merged, rollbacks

    play(2)
    usual, _, _ = play(4)
    server.sql("DROP TABLE s7.events" if CONTROL else "DROP SCHEMA s7 CASCADE")
    play(3)
    good, alone, rollbacks = play(4)
    note = f"3 to 7 s after one tenant of {TENANTS} was dropped, {alone} of the others' {good} rows ran alone and {rollbacks} flushes rolled back; before, {usual} rows took as long"
    expect(alone < good / 20 and rollbacks < 20, note)
    return note


main(case)
