"""Clients read a partitioned table by its key, with the key as a literal. Directly each read locks one partition. Merged, it got a generic plan,
which locks every partition and index. That filled the server's lock table, so that anybody's statement could fail with 53200.

Control: the same with convoy-timeout = 0, so that no read merges.
Found by a model testing at the limits.
"""

from rig import CONTROL, Query, expect, main

PARTITIONS, INDEXED = 256, "abcdefg"


def case(site):
    server = site.postgres(max_connections=16, max_locks_per_transaction=16, autovacuum="off", fsync="off")
    server.sql(
        f"CREATE TABLE events (id bigint PRIMARY KEY, {', '.join(name + ' int' for name in INDEXED)}) PARTITION BY LIST (id)",
        *(f"CREATE INDEX ON events ({name})" for name in INDEXED),
        *(f"CREATE TABLE events_{n} PARTITION OF events FOR VALUES IN ({n}); INSERT INTO events VALUES ({n})" for n in range(PARTITIONS)),
    )
    node = site.proxy(server, "--convoy-from", "0", *(["--convoy-timeout", "0"] if CONTROL else []))
    client, reads = node.wire(), 0
    while reads < 40 or not CONTROL and node.count('pgcarpool_reads_total{outcome="merged"') < 40:
        key, reads = reads % PARTITIONS, reads + 1
        reply = client.send(Query(f"SELECT id FROM events WHERE id = {key}")).read()
        expect(reply.rows == [(str(key),)], f"a read got {reply}")
        expect("out of shared memory" not in server.log(), "one read by key has filled the server's lock table")


main(case)
