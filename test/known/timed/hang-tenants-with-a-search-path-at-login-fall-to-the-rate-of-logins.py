"""250 tenants that each give their search_path at login inserted at a fiftieth of the direct rate for most of a minute, and waited for seconds.

Each has one client and a schema with a table of the same name. The node opened over a hundred backends a second, and made about five studies.

Control: the same clients and tables, with the schema in the statement and no startup parameter.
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
        clients = [endpoint.wire(**({} if CONTROL else {"search_path": f"t{n}"})) for n in range(TENANTS)]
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
