"""An insert with a lock_timeout of 20 s gets 55P03 while its table is locked for 27 s.

SMALL=1 checks 2 s on a node with 7 backends. Control: a timeout of 2 s with the default budget.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Query, main, same

SMALL = os.environ.get("SMALL") == "1"
SECONDS = 2 if CONTROL or SMALL else 20


def case(site):
    server = site.postgres()
    node = site.proxy(server, *(["--max-backends", 7] if SMALL else []))
    server.sql("CREATE TABLE t (id bigserial, v int)")
    insert, holder = "INSERT INTO t (v) VALUES (1)", server.wire()
    clients = [endpoint.wire(options=f"-c lock_timeout={SECONDS}s", timeout=60) for endpoint in (server, node)]
    for client in clients * 3:
        client.must(insert)
    holder.must("BEGIN; LOCK t")
    holder.send(Query(f"SELECT pg_sleep({SECONDS * 1.35 + 0.5}); COMMIT"))
    with ThreadPoolExecutor() as pool:
        same(*pool.map(lambda client: client.query(insert).gist, clients))


main(case)
