"""250 tenants that each SET search_path, and insert into a table of the same name, got far under half of the direct rate.

Every flush had one row.

Who meets it: plain use, with a schema for each tenant, as by django-tenants, Apartment or Hibernate.
Control: the same clients and tables, with the schema in the statement and no SET.
"""

import collections
import resource
import selectors
import time

from rig import CONTROL, Query, expect, main

TENANTS, SECONDS = 250, 30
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
    server = site.postgres(max_connections=300, shared_buffers="256MB")
    table = "events (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note text NOT NULL, at timestamptz NOT NULL DEFAULT now())"
    server.sql(*(f"CREATE SCHEMA t{n}; CREATE TABLE t{n}.{table}" for n in range(TENANTS)), "ANALYZE")

    def measure(endpoint, seconds):
        clients = [endpoint.wire() for _ in range(TENANTS)]
        for n, client in enumerate([] if CONTROL else clients):
            client.must(f"SET search_path = t{n}")
        names = [f"t{n}.events" if CONTROL else "events" for n in range(TENANTS)]
        return run(clients, [Query(f"INSERT INTO {name} (note) VALUES ('x') RETURNING id") for name in names], seconds)

    direct, _, _ = measure(server, 4)
    node = site.proxy(server)
    rate, longest, errors = measure(node, SECONDS)
    counts = [line.removeprefix("pgcarpool_") for line in node.get("/metrics")[1].splitlines() if line.startswith(COUNTERS) and not line.endswith(" 0")]
    told = f"{rate} rows/s through the node, {direct} directly; the longest wait was {longest:.1f} s; errors {errors}; {counts}"
    expect(rate >= direct / 2 and not errors, told)
    return told


main(case)
