"""A server is restored to before a migration, which is then run again; an asyncpg pool's insert into an enum column works again.

Control: the client connects directly, is disconnected by the restore, and connects again.
"""

import asyncio

import asyncpg

from rig import CONTROL, expect, main

MIGRATION = ("CREATE TYPE state AS ENUM ('new', 'done')", "CREATE TABLE job (s state)")


def case(site):
    server = site.postgres()
    backup = server.backup()
    server.sql("CREATE TABLE scratch (a int)", *MIGRATION)
    url = (server if CONTROL else site.proxy(server)).url()

    async def run():
        pool = await asyncpg.create_pool(url, min_size=1, max_size=1)
        await pool.execute("INSERT INTO job VALUES ($1)", "new")
        server.stop()
        backup.port = server.port
        backup.configure()
        backup.start().sql(*MIGRATION)
        outcomes = []
        for _ in range(6):
            await asyncio.sleep(1)
            try:
                outcomes.append(await pool.execute("INSERT INTO job VALUES ($1)", "new"))
            except Exception as error:
                outcomes.append(repr(error))
        return outcomes

    outcomes = asyncio.run(run())
    expect(outcomes[-1] == "INSERT 0 1", f"six inserts after the restore give {set(outcomes)}")


main(case)
