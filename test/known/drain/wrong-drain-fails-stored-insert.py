"""When a node drains, an asyncpg pool raises a connection error for inserts that are stored.

Control: the clients have finished before the signal is sent.
"""

import asyncio
import itertools
import signal

import asyncpg

from rig import CONTROL, expect, main

CLIENTS = 40


async def drain_under_load(node):
    """Returns the numbers that were acknowledged, and the error for each other one that was tried."""
    acknowledged, failed, numbers, stopping = set(), {}, itertools.count(), asyncio.Event()
    pool = await asyncpg.create_pool(node.url(), min_size=CLIENTS, max_size=CLIENTS)

    async def work():
        while not (CONTROL and stopping.is_set()):
            n = next(numbers)
            try:
                await pool.execute("INSERT INTO event (n) VALUES ($1)", n)
            except Exception as error:
                failed[n] = error
                return
            acknowledged.add(n)

    workers = asyncio.gather(*(work() for _ in range(CLIENTS)))
    while len(acknowledged) < 500 and not workers.done():
        await asyncio.sleep(0.01)
    if failed:
        raise RuntimeError(f"inserts failed before the drain: {failed}")
    stopping.set()
    if CONTROL:
        await workers
    node.signal(signal.SIGTERM)
    await workers
    await asyncio.to_thread(node.process.wait, 40)
    return acknowledged, failed


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE event (n int PRIMARY KEY)")
    for _ in range(3):
        server.sql("TRUNCATE event")
        acknowledged, failed = asyncio.run(drain_under_load(site.proxy(server)))
        stored = {int(n) for (n,) in server.sql("SELECT n FROM event")}
        expect(acknowledged <= stored, "acknowledged rows are missing")
        wrong = [error for n, error in failed.items() if n in stored]
        expect(not wrong, f"{len(wrong)} of {CLIENTS} clients got an error for a stored row: {wrong[:1]}")


main(case)
