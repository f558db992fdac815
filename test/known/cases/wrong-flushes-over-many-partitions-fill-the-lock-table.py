"""4,000 clients each insert one row at a time into a table with a partition for each of 1,000 tenants, and 16 indexes. The node's flushes fill
the server's lock table, and valid inserts into another table fail with 53200, "out of shared memory", on connections that do not even use the node.
A single insert holds 18 locks, so with merging disabled the same load comes nowhere near that. The flushes' own rows are sent again, and succeed.

Who meets it: plain use of a large schema under a heavy load, with the server's default lock table (100 connections of 64 locks). An even load
on 2,048 hash partitions with 8 indexes did it too, at default settings, and on 1,024 with 5 it did not. Here commit_delay, which stands for a slow
disk or standby, and four rounds in five that go to one busy tenant make the batches large, so that it comes sooner.
Control: merging is disabled at the console.
Shows by chance.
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
        *(f"CREATE INDEX ON event ({column})" for column in COLUMNS),
        *(f"CREATE TABLE event_{n} PARTITION OF event FOR VALUES IN ({n})" for n in range(PARTITIONS)),
        "CREATE TABLE other (id serial PRIMARY KEY)",
        synchronous_commit="off",
    )
    node = site.proxy(server)
    clients, keys, errors = [node.wire() for _ in range(CLIENTS)], itertools.count(), []
    if CONTROL:
        node.console("DISABLE MERGING")
    deadline = time.monotonic() + 40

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
