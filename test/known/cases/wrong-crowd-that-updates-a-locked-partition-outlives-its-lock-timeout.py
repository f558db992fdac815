"""A partition is locked for 6 s. Of 150 updates of its rows by key, with a `lock_timeout` of 1 s,
many wait out the lock and are stored. Directly each gets 55P03 after a second.

Control: 5 clients.
"""

import concurrent.futures
import time

from rig import CONTROL, main, same

CLIENTS = 5 if CONTROL else 150


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (k int PRIMARY KEY, v int) PARTITION BY RANGE (k)", "CREATE TABLE part PARTITION OF t DEFAULT")
    server.sql(f"INSERT INTO t SELECT generate_series(0, {CLIENTS})")

    def outcomes(endpoint):
        clients = [endpoint.wire() for _ in range(CLIENTS)]
        for client in clients:
            client.must("SET lock_timeout = '1s'")
            client.must("UPDATE t SET v = 0 WHERE k = 0")
        holder = server.wire()
        holder.must("BEGIN; LOCK part")
        with concurrent.futures.ThreadPoolExecutor(CLIENTS) as pool:
            replies = [pool.submit(client.query, f"UPDATE t SET v = 1 WHERE k = {k}", 60) for k, client in enumerate(clients)]
            time.sleep(6)
            holder.must("COMMIT")
            codes = [reply.result().code or "stored" for reply in replies]
        for client in clients:
            client.close()
        return {code: codes.count(code) for code in sorted(set(codes))}

    direct = outcomes(server)
    same(direct, outcomes(site.proxy(server, "--max-backends", 24)), "outcomes")


main(case)
