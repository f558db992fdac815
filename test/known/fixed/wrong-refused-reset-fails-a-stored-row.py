"""An asyncpg pool's reset that gets no backend does not fail the call whose row is stored."""

import asyncio

import asyncpg

from rig import CONTROL, expect, main


async def play(server, node):
    async def setup(conn):
        if not CONTROL:
            await conn.execute("SET work_mem = '5MB'")

    pool = await asyncpg.create_pool(node.url(), min_size=1, max_size=1, setup=setup)
    try:
        async with pool.acquire() as conn:
            await conn.execute("INSERT INTO history VALUES ($1)", 1)
            others = [node.wire() for _ in range(8)]
            for other in others:
                other.query("BEGIN; SELECT 2")
            await conn.execute("INSERT INTO history VALUES ($1)", 2)
    except asyncpg.PostgresError as error:
        expect(server.value("SELECT count(*) FROM history") == "1", f"the row is stored, and the call got {error.sqlstate}")


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    asyncio.run(play(server, site.proxy(server, "--max-backends", 8, "--backend-wait", "500ms")))


main(case)
