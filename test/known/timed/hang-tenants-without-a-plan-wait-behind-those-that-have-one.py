"""When 2,000 tenants that each SET search_path begin to insert, the last wait for several seconds, since each table needs a study of its own.

Who meets it: plain use, with a schema for each tenant, after each start or upgrade of a node under load.
Control: no-merge is *, so that all pass through, and take turns.
"""

import collections
import resource
import selectors
import time

from rig import CONTROL, Query, expect, main

TENANTS, SECONDS, PATIENCE = 2000, 20, 2
COUNTERS = ("pgcarpool_studies_total", "pgcarpool_backend_dials_total", "pgcarpool_inserts_total", "pgcarpool_flushes_total")


def run(clients, queries, seconds):
    """Keeps each client inserting. Returns the rate in the last half of the time, the longest wait, and the errors."""
    ready, sent, errors, late, longest = selectors.DefaultSelector(), {}, collections.Counter(), 0, 0
    began = time.monotonic()
    for client, query in zip(clients, queries):
        ready.register(client.socket, selectors.EVENT_READ, (client, query))
        sent[client.send(query)] = time.monotonic()
    while (now := time.monotonic()) < began + seconds:
        for key, _ in ready.select(0.2):
            client, query = key.data
            if not (reply := client.read()).ok:
                errors[reply.code] += 1
            late += reply.ok and now > began + seconds / 2
            longest = max(longest, time.monotonic() - sent[client])
            sent[client.send(query)] = time.monotonic()
    longest = max(longest, now - min(sent.values()))
    for client in clients:
        client.close()
    return round(late / (seconds / 2)), longest, dict(errors)


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = site.postgres(shared_buffers="256MB")
    table = "events (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note text NOT NULL, at timestamptz NOT NULL DEFAULT now())"
    server.sql("SET synchronous_commit = off", *(f"CREATE SCHEMA t{n}; CREATE TABLE t{n}.{table}" for n in range(TENANTS)), "ANALYZE")
    node = site.proxy(server, *(["--no-merge", "*"] if CONTROL else []))
    clients = [node.wire() for _ in range(TENANTS)]
    for n, client in enumerate(clients):
        client.must(f"SET search_path = t{n}")
    rate, longest, errors = run(clients, [Query("INSERT INTO events (note) VALUES ('x') RETURNING id")] * TENANTS, SECONDS)
    counts = [line.removeprefix("pgcarpool_") for line in node.get("/metrics")[1].splitlines() if line.startswith(COUNTERS) and not line.endswith(" 0")]
    told = f"the longest wait was {longest:.1f} s, at {rate} rows/s; errors {errors}; {counts}"
    expect(longest < PATIENCE and not errors, told)
    return told


main(case)
