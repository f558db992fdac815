"""A role has CONNECTION LIMIT 3, as the manual advises, and one listener. Three clients ask for pg_backend_pid() in brief transactions; no client
holds any state. Connected clients' plain SELECTs then get 53300 "too many connections for role" at once, and not after backend-wait. A SET that is
refused so ends its session. With five busy clients, 20 of 137 requests failed.

Promise: P48 (a wait for a backend ends with 53300 after 30 s), and backends.md: a limited role's "clients share the backends that it gets".
The operator has vouched for pg_backend_pid. Otherwise each who asks is pinned, and counts against the limit as a direct client does.
Control: the transactions select 2 in place of the ID.
"""

import threading
import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN CONNECTION LIMIT 3", "CREATE TABLE t (a int)", "GRANT ALL ON t TO app")
    node = site.proxy(server, "--max-backends", 24, "--plain-functions", "pg_backend_pid")
    listener, *clients = (node.wire("app") for _ in range(7))
    listener.must("LISTEN jobs")
    failures, end = [], time.monotonic() + 15

    def work(client, sql):
        while not failures and (began := time.monotonic()) < end:
            if not (reply := client.query(sql)).ok:
                failures.append(f"after {time.monotonic() - began:.1f} s, {sql} got {reply}")

    asks = f"BEGIN; SELECT {2 if CONTROL else 'pg_backend_pid()'}; COMMIT"
    threads = [threading.Thread(target=work, args=(client, asks if k % 2 else "TABLE t")) for k, client in enumerate(clients)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    expect(not failures, failures and failures[0])


main(case)
