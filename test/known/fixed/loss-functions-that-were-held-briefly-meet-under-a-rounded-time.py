"""A function inserts a reading with DO NOTHING, under a key of the device and now() in hundredths of a second. Five calls come 15 ms apart during a PAUSE,
or while transactions have all of the node's backends. A running server stores all. Through the node they started together, and some were dropped.
The node may refuse one instead, which must then have no effect, and succeed when it is sent again.

Who meets it: such a key behind a function, in a hold of under a second.
Control: the key keeps its microseconds.
"""

import time

from rig import CONTROL, Query, expect, main, until

CALLS = 5


def await_requests(node, count):
    """Waits until so many have a backend, or wait for one."""
    names = 'pgcarpool_backend_waiters{class="session"', 'pgcarpool_backends_leased{class="session"'
    assert until(lambda: sum(float(line.split()[-1]) for line in node.get("/metrics")[1].splitlines() if line.startswith(names)) == count, step=0.001)


def retry(client):
    expect(until(lambda: client.query("SELECT report(0) FROM pg_am LIMIT 1").ok), "a call is refused again and again")


def play(server, node, what, hold, release, others=0):
    clients = [node.wire() for _ in range(CALLS)]
    for client in clients:
        retry(client)
    await_requests(node, 0)
    hold()
    await_requests(node, others)
    for sent, client in enumerate(clients, 1):
        client.send(Query("SELECT report(1) FROM pg_am LIMIT 1"))
        await_requests(node, others + sent)
        time.sleep(0.015)  # the device's own pace
    release()
    replies = [client.read() for client in clients]
    expect(all(reply.ok or reply.code == "40001" and not CONTROL for reply in replies), f"{what}: {replies}")
    accepted, stored = sum(reply.ok for reply in replies), len(server.sql("DELETE FROM reading WHERE device = 1 RETURNING 1"))
    expect(accepted == stored, f"{what}: {accepted} of {CALLS} readings were accepted, and {stored} stored")
    for client in clients:
        retry(client)


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        f"CREATE TABLE reading (device int, at timestamp{'' if CONTROL else '(2)'} DEFAULT now(), PRIMARY KEY (device, at))",
        "CREATE FUNCTION report(int) RETURNS void LANGUAGE sql AS 'INSERT INTO reading VALUES ($1) ON CONFLICT DO NOTHING'",
    )
    node = site.proxy(server, "--max-hold", "1s")
    play(server, node, "a pause", lambda: node.console("PAUSE"), lambda: node.console("RESUME"))

    node = site.proxy(server, "--max-hold", "1s", "--max-backends", "4")
    lock, holders = server.wire(), [node.wire() for _ in range(4)]

    def stall():
        lock.must("SELECT pg_advisory_lock(1)")
        for holder in holders:
            holder.send(Query("SELECT pg_advisory_xact_lock_shared(1)"))

    play(server, node, "a stall", stall, lock.close, len(holders))


main(case)
