"""Plain inserts have a foreign key to a table with 1,024 hash partitions of 8 indexes. The synchronous standby is away for a few seconds.
Each row locks one partition of the parent with its indexes, and the waiting batches keep those locks. The server's lock table fills,
and a direct client's read of an unrelated table fails with 53200, out of shared memory. Often hundreds of valid inserts do too.
100 direct writers would hold about 1,200 locks.

Control: the rows name parents in four partitions only.
Found by a model testing stalls under which the server's lock table could fill.
"""

import random
import resource
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until

PARTITIONS, CLIENTS, WAVES = 1024, 5000, 10


def partitioned(name, count):
    yield f"CREATE TABLE {name} (id bigint PRIMARY KEY, a int, b int, c int, d int, e int, f int, g int) PARTITION BY HASH (id)"
    yield from (f"CREATE INDEX ON {name} ({column})" for column in "abcdefg")
    yield from (f"CREATE TABLE {name}{i} PARTITION OF {name} FOR VALUES WITH (MODULUS {count}, REMAINDER {i})" for i in range(count))


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = site.postgres(max_connections=100, shared_buffers="128MB", autovacuum="off")  # the server's defaults
    server.sql(
        "SET synchronous_commit = off", *partitioned("users", PARTITIONS), *partitioned("other", 32), "INSERT INTO users SELECT generate_series(0, 99999)"
    )
    server.sql("CREATE TABLE events (id bigserial PRIMARY KEY, user_id bigint REFERENCES users)")
    nodes, bystander, operator = [site.proxy(server) for _ in range(2)], server.wire(), server.wire()
    clients = [random.choice(nodes).wire(timeout=60) for _ in range(CLIENTS)]

    def send(some):
        for client in some:
            client.send(Parse("INSERT INTO events (user_id) VALUES ($1)"), Bind(random.randrange(4 if CONTROL else 100000)), Execute(), SYNC)

    def await_standby(name):
        operator.must(f"ALTER SYSTEM SET synchronous_standby_names = '{name}'")
        operator.must("SELECT pg_reload_conf()")

    for _ in range(2):
        send(clients)
        assert all(client.read().ok for client in clients)
    await_standby("away")
    assert until(lambda: server.value("SHOW synchronous_standby_names"))
    for wave in range(WAVES):
        send(clients[wave::WAVES])
        time.sleep(0.25)
    reads = []
    until(lambda: reads.append(bystander.query("SELECT count(*) FROM other")) or not reads[-1].ok, 5, 0.005)
    locks = operator.query("SELECT count(*) FROM pg_locks").rows
    await_standby("")
    failed = [reply for client in clients if not (reply := client.read()).ok]
    expect(reads[-1].ok and not failed, f"with {locks} locks, a direct read got {reads[-1]!r}, and {len(failed)} inserts failed: {failed[:1]}")
    return f"{locks} locks"


main(case)
