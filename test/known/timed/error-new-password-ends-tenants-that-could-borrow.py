"""Tenants give their search_path at login, and are more than the backends. Each sends single reads of 300 rows, which do not merge. Then their role
gets a new password. Most clients are ended with 28P01, while the pool keeps its backends.

Control: the role is left alone.
Found by a model testing changes to the pool.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from rig import CONTROL, expect, main

TENANTS, BUDGET, READ = 40, 12, "SELECT n FROM t"


def play(server, node, role):
    server.sql(f"CREATE ROLE {role} LOGIN PASSWORD 'old'")
    url = node.url(user=role, password="old")
    clients = [psycopg.connect(url, options=f"-c search_path=t{n},public", autocommit=True, prepare_threshold=None) for n in range(TENANTS)]
    end = time.monotonic() + 9

    def work(client):
        try:
            while time.monotonic() < end:
                client.execute(READ)
                time.sleep(0.1)
        except psycopg.Error as error:
            return error.sqlstate or str(error)[:100]
        return None

    with ThreadPoolExecutor(TENANTS) as threads:
        outcomes = threads.map(work, clients)
        time.sleep(5)
        if not CONTROL:
            server.sql(f"ALTER ROLE {role} PASSWORD 'new'")
        failed = [error for error in outcomes if error]
    left = server.value(f"SELECT count(*) FROM pg_stat_activity WHERE usename = '{role}'")
    expect(not failed, f"{len(failed)} of {TENANTS} clients of {role} got {set(failed)}, while that still has {left} backends")
    for client in clients:
        client.close()


def case(site):
    server = site.postgres(hba="host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n", max_connections=100, fsync="off")
    server.sql("CREATE TABLE t AS SELECT generate_series(1, 300) AS n", "GRANT ALL ON t TO PUBLIC")
    node = site.proxy(server, f"--max-backends={BUDGET}")
    for n in range(4):
        play(server, node, f"app{n}")


main(case)
