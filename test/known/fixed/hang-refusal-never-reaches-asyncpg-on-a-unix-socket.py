"""On a node's Unix socket, a request that ends in Flush never gets its refusal. asyncpg's call never returns, and its pool loses the slot.

asyncpg and postgres.js prepare each new statement with Parse, Describe and Flush, and wait for the answer. Here all backends are in transactions
for a moment, and two asyncpg queries wait for one. Over TCP, one gets 57014 at its statement_timeout, and the other 53300 at backend-wait.
Over the Unix socket the node sends nothing, and runs nothing, also long after the backends are free.

Who meets it: plain use under load, or a PAUSE or an outage, with the documented `listen = DIRECTORY:PORT`.
Control: the same clients use the node's TCP port.
"""

import asyncio

import asyncpg

from rig import CONTROL, HOST, Node, expect, main


async def run(node, host):
    login = {"host": host, "port": node.port, "user": "postgres", "ssl": False}
    clients = [await asyncpg.connect(**login) for _ in range(2)]
    await clients[0].execute("SET statement_timeout = 500")
    holders = []
    while (holder := node.wire()).query("BEGIN; SELECT 2").ok:  # until the node has no backend left
        holders.append(holder)
    calls = [asyncio.ensure_future(client.fetchval("SELECT 3")) for client in clients]
    await asyncio.wait(calls, timeout=6)
    for holder in holders:
        holder.must("COMMIT")
    node.sql("SELECT 4")
    await asyncio.wait(calls, timeout=10)
    return [getattr(call.exception(), "sqlstate", "answered") if call.done() else "nothing" for call in calls]


def case(site):
    server = site.postgres()
    node = Node(site, server.url(), ["--max-backends", 8, "--backend-wait", "2s"])
    node.command[node.command.index("--listen") + 1] += f",{site.dir}:{node.port}"
    got = asyncio.new_event_loop().run_until_complete(run(node.start(), HOST if CONTROL else site.dir))
    expect(got == ["57014", "53300"], f"16 s after they were sent, and 10 s after backends came free, the two queries have got {got}")


main(case)
