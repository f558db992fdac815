"""With a schema for each tenant, a client's prepared SELECT fails with 0A000 because another tenant has run the same text. There is no DDL.

Each tenant's schema was made by the same migration, so each has its own domain. Each asyncpg connection serves one tenant only, and begins its
transactions with SET LOCAL search_path. Directly none ever fails. Through a node, a transaction gets "cached plan must not change result type"
whenever its backend's kept copy of the text was parsed for the other tenant. No driver can retry that inside a transaction, and it never heals:
asyncpg prepares the statement again, and fails again. An INSERT or UPDATE that returns such a column is the same.

Who meets it: plain use, with default settings and any driver that keeps prepared statements.
Control: both schemas' columns have one domain, in public.
"""

import asyncio

import asyncpg

from rig import CONTROL, expect, main

TENANTS, ROUNDS = ("acme", "bolt"), 30


async def failures(endpoint):
    clients, failed = {tenant: await asyncpg.connect(endpoint.url()) for tenant in TENANTS}, []
    for _ in range(ROUNDS):
        for tenant, client in clients.items():
            try:
                async with client.transaction():
                    await client.execute(f"SET LOCAL search_path = {tenant}")
                    mail = await client.fetchval("SELECT mail FROM person WHERE id = $1", 1)
                    expect(mail == f"boss@{tenant}", f"{tenant} read {mail}")
            except asyncpg.PostgresError as error:
                failed.append(error.sqlstate)
    return failed


def case(site):
    server = site.postgres()
    server.sql("CREATE DOMAIN public.email AS text CHECK (VALUE LIKE '%@%')")
    for tenant in TENANTS:
        server.sql(
            f"CREATE SCHEMA {tenant}",
            f"CREATE DOMAIN {tenant}.email AS text CHECK (VALUE LIKE '%@%')",
            f"CREATE TABLE {tenant}.person (id int PRIMARY KEY, mail {'public' if CONTROL else tenant}.email)",
            f"INSERT INTO {tenant}.person VALUES (1, 'boss@{tenant}')",
        )
    node = site.proxy(server)
    if failed := asyncio.run(failures(server)):
        raise RuntimeError(f"it fails directly too: {failed}")
    failed = asyncio.run(failures(node))
    expect(not failed, f"{len(failed)} of {2 * ROUNDS} transactions failed with {set(failed)}; directly none did")


main(case)
