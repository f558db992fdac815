"""asyncpg's copy_records_to_table meets a record that it cannot encode. The node ends the session, and the call, or the next one, waits for ever.

asyncpg sends COPY .. FROM STDIN without waiting for CopyInResponse. If its records raise an exception, or its task is cancelled, it sends
CopyFail and a cancel request. Directly that gives one ERROR, and the connection goes on. If the cancel reaches the node before the COPY has its
backend, which took 2 of 20 tries on an idle node and 5 of 10 after DDL, the client gets FATAL 57014 and a close with no ReadyForQuery. asyncpg
waits for that message with no timeout, so the connection's next call, or its release to the pool, never returns, and the pool has lost the slot.
asyncpg's own test_copy_records_to_table_no_binary_codec hangs so. Seen with asyncpg 0.27 and 0.31.

Who meets it: plain use. One bad value in a bulk load, with no fault and default settings.
Control: all records are good, so no CopyFail and no cancel are sent.
"""

import asyncio
import contextlib

import asyncpg

from rig import CONTROL, expect, main

TRIES = 150


async def load(pool):
    async with pool.acquire() as connection:
        with contextlib.suppress(TypeError, asyncpg.DataError):
            await connection.copy_records_to_table("reading", records=[(1,), (2 if CONTROL else "two",)])
    return await pool.fetchval("SELECT count(*) FROM reading")


async def first_hang(endpoint, server):
    pool = await asyncpg.create_pool(endpoint.url(), min_size=1, max_size=1)
    for attempt in range(1, TRIES + 1):
        server.sql("DROP TABLE IF EXISTS reading", "CREATE TABLE reading (n int)")
        task = asyncio.ensure_future(load(pool))
        done, _ = await asyncio.wait([task], timeout=60)
        if not done:
            return attempt
        with contextlib.suppress(asyncpg.QueryCanceledError):  # as directly, a late cancel may hit the next statement
            task.result()
    return None


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    run = asyncio.new_event_loop().run_until_complete  # asyncio.run would wait for the task that hangs
    if run(first_hang(server, server)):
        raise RuntimeError("it hangs directly too")
    attempt = run(first_hang(node, server))
    ended = "ending a session" in node.log()
    expect(not attempt, f"load {attempt} of {TRIES} did not return in 60 s (session ended by the node: {ended}); directly all did")


main(case)
