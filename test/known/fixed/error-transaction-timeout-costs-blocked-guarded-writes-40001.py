"""The role has `transaction_timeout = 1h`. Eight clients upsert their own rows with a guard on now(), while another transaction holds those rows for a second.
Those that find no backend to wait on at once get 40001. Directly, on the release, and without that setting, all are stored. It needs PostgreSQL 17.

Control: no transaction_timeout.
Found by a model testing the fixes to lending and to blocked rows.
"""

import time

from rig import CONTROL, Query, Skip, main, same, until

UPSERT = "INSERT INTO t VALUES (%d, 1, now()) ON CONFLICT (k) DO UPDATE SET n = t.n + 1, at = EXCLUDED.at WHERE t.at < EXCLUDED.at"


def case(site):
    if site.version < 17:
        raise Skip("no transaction_timeout")
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN; CREATE TABLE t (k int PRIMARY KEY, n int, at timestamptz); GRANT ALL ON t TO app",
        "INSERT INTO t SELECT g, 0, now() FROM generate_series(0, 9) g",
        f"ALTER ROLE app SET transaction_timeout = '{0 if CONTROL else '1h'}'",
    )

    def play(endpoint):
        clients, holder = [endpoint.wire(user="app") for _ in range(8)], server.wire()
        for client in clients * 2:
            client.query(UPSERT % 9)
        holder.must("BEGIN; UPDATE t SET n = 0")
        for k, client in enumerate(clients):
            client.send(Query(UPSERT % k))
            time.sleep(0.03)
        assert until(lambda: server.sql("SELECT 1 FROM pg_locks WHERE NOT granted AND waitstart < now() - interval '1 s'"))
        holder.must("COMMIT")
        return [client.read().code for client in clients], server.value("SELECT sum(n) FROM t WHERE k < 8")

    same(play(server), play(site.proxy(server, "--max-backends", 6)), "errors, and rows stored")


main(case)
