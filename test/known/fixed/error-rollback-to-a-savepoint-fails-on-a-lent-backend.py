"""Backends are lent. In a transaction, a client tries an insert under a savepoint, gets 23505, and rolls back to the savepoint. That ROLLBACK TO
fails with 25P02, "current transaction is aborted", if the driver first prepares it with Parse, Describe and Flush. A ROLLBACK or COMMIT does too.
asyncpg sends that for `prepare` and `fetch`, and so does SQLAlchemy on asyncpg for the end of each `begin_nested()`.
The error comes behind the description, so asyncpg breaks with an InternalClientError and drops its connection. The application loses the whole transaction.
It happens in every such transaction, with no DDL, no fault and no domain.
It was also seen with SQLAlchemy 2.1 itself, three times of three.

Control: all clients have the same startup parameters, so nothing is lent.
Found by a model testing clients and connectors.
"""

import asyncio

import asyncpg

from rig import CONTROL, HOST, main, same


async def get_or_create(endpoint, note):
    """Sends what SQLAlchemy does: all but BEGIN and COMMIT is prepared."""
    client = await asyncpg.connect(host=HOST, port=endpoint.port, user="app", database="postgres", ssl=False, server_settings={"app.tenant": "0"})

    async def run(sql, *values):
        await (await client.prepare(sql)).fetch(*values)

    try:
        async with client.transaction():
            await run("INSERT INTO notes VALUES ($1)", note)
            await run("SAVEPOINT sa_savepoint_1")
            try:
                await run("INSERT INTO users VALUES ($1)", 1)
            except asyncpg.UniqueViolationError:
                await run("ROLLBACK TO SAVEPOINT sa_savepoint_1")
        return "committed"
    except asyncpg.PostgresError as error:
        return error.sqlstate
    except (asyncpg.InterfaceError, asyncpg.InternalClientError):  # the error has come behind the description, where asyncpg expects none
        return "connection lost"
    finally:
        client.terminate()


def case(site):
    server = site.postgres(max_connections=25, fsync="off")
    server.sql(
        "CREATE ROLE app LOGIN; CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE notes (n int); INSERT INTO users VALUES (1); GRANT ALL ON users, notes TO app"
    )
    direct = [asyncio.run(get_or_create(server, n)) for n in range(5)]
    node = site.proxy(server)
    crowd = [node.wire(user="app", options=f"-c app.tenant={0 if CONTROL else n}") for n in range(40)]
    for client in crowd * 3:
        for sql in ("BEGIN", "TABLE users", "COMMIT"):
            client.must(sql)
    for client in crowd:
        client.must("SELECT 2")
    assert CONTROL or node.count("pgcarpool_session_lent_leases_total"), "nothing was lent"
    same(direct, [asyncio.run(get_or_create(node, n)) for n in range(5)], "five transactions")


main(case)
