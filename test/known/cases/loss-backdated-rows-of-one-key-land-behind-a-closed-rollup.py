"""Readings are keyed by device and a time in milliseconds that defaults to now(). A job sums them up in the usual way: it takes a cut-off, waits
for all writers by locking the table, and counts the rows before the cut-off. It leaves a margin of 200 ms besides. Directly no row can then come
before the cut-off, since a writer has the table's lock from its now() to its commit. Through a node, rows of one device that were parked together are written after the job
has ended, with a now() from long before their transaction began. They are confirmed, and the job misses them for good.

Who meets it: an ordinary fault, here a synchronous standby that stalls for a second, on a table with a rounded now() in a key.
The stall must use up the flushes that the node may have: one goes every 50 ms or so, so more backends only need a longer stall.
New: f9b920d is right. It came with 65274942.
Control: the time has microseconds, so the rows of a batch cannot meet in it.
"""

import os
import signal
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, Query, expect, main, until

INSERT = "INSERT INTO reading (device, value) VALUES ($1, 1) ON CONFLICT DO NOTHING"
ROWS = 100


def missed(server, endpoint, receiver):
    clients, job = [endpoint.wire() for _ in range(ROWS)], server.wire()
    for device, client in enumerate(clients):
        assert client.execute(INSERT, device).ok
    os.kill(receiver, signal.SIGSTOP)
    try:
        for device, client in enumerate(clients):
            client.send(Parse(INSERT), Bind(device % 2), Execute(), SYNC)
            time.sleep(0.01)
        time.sleep(0.5)  # the stall lasts beyond the job's margin
        cutoff = job.must("SELECT now() - interval '200 ms'")[0][0]
        count = f"SELECT count(*) FROM reading WHERE at < '{cutoff}'"
        job.send(Query(f"BEGIN; LOCK reading IN SHARE MODE; {count}; COMMIT"))
        assert until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted AND mode = 'ShareLock'"))
    finally:
        os.kill(receiver, signal.SIGCONT)
    counted = int(job.read().rows[0][0])
    for client in clients:
        assert client.read().ok
        client.close()
    return int(server.value(count)) - counted


def case(site):
    server = site.postgres(max_connections=300)
    server.sql(f"CREATE TABLE reading (device int, at timestamptz({6 if CONTROL else 3}) DEFAULT now(), value int, PRIMARY KEY (device, at))")
    standby = server.backup(standby=True).start()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    if not until(lambda: server.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'")):
        raise RuntimeError("the standby is not synchronous")
    receiver = int(standby.value("SELECT pid FROM pg_stat_wal_receiver"))
    assert missed(server, server, receiver) == 0
    late = missed(server, site.proxy(server, "--max-backends", 10), receiver)
    expect(not late, f"{late} of {ROWS} confirmed rows were stored behind the job's lock with a time before its cut-off; directly none")


main(case)
