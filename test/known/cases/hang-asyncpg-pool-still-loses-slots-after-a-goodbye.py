"""A pooled asyncpg connection is ended by KILL just after its last reply, and the pool is used 300 ms later; the pool loses that slot for good.

Control: KILL comes 200 ms after the reply. With HAPROXY=1 it does so too, and the pool is used 50 ms later through the HAProxy example (control: directly).
"""

import asyncio
import contextlib
import os
import re
import subprocess
import sys

import asyncpg

from rig import CONTROL, HOST, PROJECT, Endpoint, expect, main, until

HAPROXY = os.environ.get("HAPROXY")


def run(command):
    subprocess.run(command.split(), check=True)


def start_haproxy(site, node):
    run(f"nft -f {PROJECT}/packaging/haproxy.nft")
    with open(f"{PROJECT}/packaging/haproxy.cfg") as file:
        config = re.sub(r"node\d\.example\.com:6432 port 9432", f"{HOST}:{node.port} port {node.http}", file.read())
    site.spawn(["haproxy", "-db", "-q", "-f", site.write("haproxy.cfg", re.sub(r"maxconn \d+", "maxconn 100", config))])
    assert until(lambda: subprocess.check_output(["ss", "-Hltn", "sport", "5432"]))
    front = Endpoint()
    front.port = 5432
    return front


async def loses_slot(end, kill):
    pool = await asyncpg.create_pool(end.url(), min_size=1, max_size=1)
    for _ in range(5):
        async with pool.acquire() as connection:
            pid = connection.get_server_pid()
            await connection.fetchval("SELECT 1")
    await asyncio.sleep(0.2 if CONTROL or HAPROXY else 0)
    kill(pid)
    await asyncio.sleep(0.05 if HAPROXY else 0.3)
    with contextlib.suppress(Exception):
        await pool.fetchval("SELECT 1")
    await asyncio.sleep(1.5)
    try:
        await pool.acquire(timeout=1)
    except TimeoutError:
        return True
    return False


def case(site):
    run("ip link set lo up")
    server = site.postgres()
    node = site.proxy(server)
    admin, console = server.wire(), node.wire(database="pgcarpool")
    end = start_haproxy(site, node) if HAPROXY and not CONTROL else node
    assert not any(asyncio.run(loses_slot(server, lambda pid: admin.must(f"SELECT pg_terminate_backend({pid})"))) for _ in range(3))
    lost = sum(asyncio.run(loses_slot(end, lambda pid: console.must(f"KILL {pid}"))) for _ in range(5))
    expect(not lost, f"{lost} of 5 pools lost their slot")


if sys.argv[1:] != ["inside"]:  # the firewall rule and port 5432 stay in a network namespace of their own
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])
main(case)
