"""RESUME holds every client for 10 s more if the server is at max_connections, though the node has backends for them.

A pause gives most of a node's backends up, and direct clients or other nodes take the places. The primary is healthy, and answers
the node's check on its open backend. Still RESUME waits for a new login for twice connect-timeout. Those 10 s count towards
backend-wait and park-timeout, so a pause of 21 s fails the held statements (here: 1 s, with both limits at 8 s).

Who meets it: a pause on a full server. New since f9b920d.
Control: the server has room.
"""

import concurrent.futures
import contextlib
import time

import psycopg

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(hba="host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n", max_connections=30)
    server.sql("CREATE ROLE app LOGIN PASSWORD 'pw'", "CREATE ROLE proxy LOGIN PASSWORD 'pw'")
    node = site.proxy(server.url("proxy", password="pw"), "--admin-users", "postgres", "--backend-wait", "8s", "--park-timeout", "8s")
    client = psycopg.connect(node.url("app", password="pw"), autocommit=True)
    client.execute("SELECT 1")
    console = node.wire(database="pgcarpool")
    console.must("PAUSE")

    direct = []
    with contextlib.suppress(psycopg.OperationalError):
        while len(direct) < (5 if CONTROL else 30):
            direct.append(psycopg.connect(server.url("app", password="pw")))
    held = concurrent.futures.ThreadPoolExecutor().submit(client.execute, "SELECT 2")
    time.sleep(1)
    began = time.monotonic()
    console.must("RESUME")
    took = time.monotonic() - began
    expect(not held.exception(), f"RESUME took {took:.1f} s; the statement, held 1 s before it, got {held.exception()!r}")


main(case)
