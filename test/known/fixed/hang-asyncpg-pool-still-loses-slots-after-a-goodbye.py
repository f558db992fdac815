"""An asyncpg pool keeps its slot when KILL ends a connection just after its last reply: the close follows the goodbye at once."""

import asyncio
import contextlib

import asyncpg

from rig import expect, main


async def loses_slot(node, console):
    pool = await asyncpg.create_pool(node.url(), min_size=1, max_size=1)
    for _ in range(5):
        async with pool.acquire() as connection:
            pid = connection.get_server_pid()
            await connection.fetchval("SELECT 1")
    console.must(f"KILL {pid}")
    await asyncio.sleep(0.6)  # a late close would come after a second
    with contextlib.suppress(Exception):
        await pool.fetchval("SELECT 1")
    await asyncio.sleep(1.5)
    try:
        await pool.acquire(timeout=10)
    except TimeoutError:
        return True
    return False


def case(site):
    node = site.proxy(site.postgres())
    console = node.wire(database="pgcarpool")
    lost = sum(asyncio.run(loses_slot(node, console)) for _ in range(5))
    expect(not lost, f"{lost} of 5 pools lost their slot")


main(case)
