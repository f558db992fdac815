"""4,000 clients insert single rows into a table with a partition for each of 1,000 tenants. Its 15 further indexes were made on each partition,
as by pg_partman's template or CREATE INDEX CONCURRENTLY. The node's flushes fill the server's lock table, and valid inserts into another
table, on direct connections, fail with 53200.

Who meets it: plain use of a large schema under a heavy load, with the default lock table. It shows on 30c8bcd7 and f9b920d too.
Control: merging is disabled at the console.
"""

import itertools
import resource
import threading
import time

from rig import CONTROL, Query, expect, main

PARTITIONS, COLUMNS, CLIENTS = 1000, [f"c{n}" for n in range(15)], 4000


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = site.postgres(max_connections=100, shared_buffers="128MB", commit_delay=50000, commit_siblings=0)
    server.sql(
        f"CREATE TABLE event (tenant int, id int, {' int, '.join(COLUMNS)} int, PRIMARY KEY (tenant, id)) PARTITION BY LIST (tenant)",
        *(f"CREATE TABLE event_{n} PARTITION OF event FOR VALUES IN ({n})" for n in range(PARTITIONS)),
        *("; ".join(f"CREATE INDEX ON event_{n} ({column})" for column in COLUMNS) for n in range(PARTITIONS)),
        "CREATE TABLE other (id serial PRIMARY KEY)",
        synchronous_commit="off",
    )
    node = site.proxy(server)
    clients, keys, errors = [node.wire() for _ in range(CLIENTS)], itertools.count(), []
    if CONTROL:
        node.console("DISABLE MERGING")
    deadline = time.monotonic() + 20

    def stand_by(client):
        while not errors and time.monotonic() < deadline:
            errors.extend(("a direct insert into another table", error) for error in client.query("INSERT INTO other DEFAULT VALUES").errors)

    for _ in range(4):
        threading.Thread(target=stand_by, args=(server.wire(synchronous_commit="off"),), daemon=True).start()
    while not errors and time.monotonic() < deadline:
        for client, key in zip(clients, keys):
            tenant = key % PARTITIONS if key // CLIENTS % 5 == 4 else 0
            client.send(Query(f"INSERT INTO event (tenant, id) VALUES ({tenant}, {key})"))
        errors.extend([("an insert through the node", error) for client in clients for error in client.read().errors])
    failed = sorted({f"{who} got {error['C']}, {error['M']}" for who, error in errors})
    full = f"the server's log has {server.log().count('out of shared memory')} errors of a full lock table"
    expect(not failed, f"{'; '.join(failed)}; {full}")
    return full


main(case)
