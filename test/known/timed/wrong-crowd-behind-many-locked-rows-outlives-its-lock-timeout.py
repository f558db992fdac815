"""150 parent rows are locked. Of the inserts of a child for each, with a `lock_timeout` of 1 s, many wait out the lock and are stored. Directly each gets 55P03 after a second.

Control: 5 clients.
Found by a model testing locks.
"""

import concurrent.futures
import time

from rig import CONTROL, main, same

CLIENTS = 5 if CONTROL else 150


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE parent (v int PRIMARY KEY)", "INSERT INTO parent SELECT generate_series(0, 150)", "CREATE TABLE t (id bigserial, v int REFERENCES parent)"
    )

    def outcomes(endpoint):
        clients = [endpoint.wire() for _ in range(CLIENTS)]
        for client in clients:
            client.must("SET lock_timeout = '1s'")
            client.must("INSERT INTO t (v) VALUES (0)")
        holder = server.wire()
        holder.must("BEGIN; SELECT FROM parent FOR UPDATE")
        with concurrent.futures.ThreadPoolExecutor(CLIENTS) as pool:
            replies = [pool.submit(client.query, f"INSERT INTO t (v) VALUES ({n})", 60) for n, client in enumerate(clients)]
            time.sleep(6)
            holder.must("COMMIT")
            codes = [reply.result().code or "stored" for reply in replies]
        for client in clients:
            client.close()
        return {code: codes.count(code) for code in sorted(set(codes))}

    direct = outcomes(server)
    same(direct, outcomes(site.proxy(server, "--max-backends", 24)), "outcomes")


main(case)
