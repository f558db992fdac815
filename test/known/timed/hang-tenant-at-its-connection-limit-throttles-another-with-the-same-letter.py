"""Two tenants have a CONNECTION LIMIT each, and the same letter in the census. One has filled its limit. The other must still get all of its own.

Control: the second tenant has a name with another letter.
Found by a model testing new fixes of the pool.
"""

import threading
import time
import zlib

from rig import CONTROL, expect, main, until


def letter(role):
    return zlib.crc32(f"{role}\0".encode()) % 52


def case(site):
    noisy = "tenant1"
    quiet = next(name for n in range(2, 999) if (letter(name := f"tenant{n}") == letter(noisy)) != CONTROL)
    server = site.postgres(max_connections=200)
    for role in noisy, quiet:
        server.sql(f"CREATE ROLE {role} LOGIN CONNECTION LIMIT 20", f"CREATE DATABASE {role} OWNER {role}")
        server.sql("CREATE TABLE t AS SELECT 1 AS n", user=role, database=role)
    first, second = [site.proxy(server, "--backend-wait=10s") for _ in range(2)]
    server.await_check()
    crowd = [second.wire(user=noisy, database=noisy) for _ in range(12)]
    direct = [server.wire(user=noisy, database=noisy) for _ in range(14)]  # its batch jobs

    def work(client):
        while client.query("BEGIN; SELECT n, pg_sleep(0.1) FROM t; COMMIT").end == "I":
            pass

    for client in crowd:
        threading.Thread(target=work, args=(client,), daemon=True).start()
    assert until(lambda: "too many connections for role" in server.log(), 30), len(direct)
    server.await_check(), server.await_check()
    time.sleep(2)
    for n, client in enumerate([first.wire(user=quiet, database=quiet) for _ in range(12)]):
        client.must("BEGIN")
        reply = client.query("TABLE t", timeout=30)
        held = server.value(f"SELECT count(*) FROM pg_stat_activity WHERE usename = '{quiet}'")
        expect(reply.ok, f"transaction {n + 1} of {quiet}, which has {held} of its 20 connections, got {reply}")
        site.defer(client.close)


main(case)
