"""While VACUUM FULL waits for a catalog in one database, the node turns unready for all databases, and holds ever more backends.

Control: the VACUUM FULL waits for an ordinary table of that database.
"""

import threading
import time

from rig import CONTROL, Query, Refused, expect, main, until

SECONDS = 25
MAX_BACKENDS = 24


def case(site):
    server = site.postgres()
    server.sql("CREATE DATABASE tenant", "CREATE DATABASE shop", "CREATE ROLE app LOGIN")
    server.sql("CREATE TABLE bystander ()", database="tenant")
    node = site.proxy(server)
    clients = [node.wire("app", "tenant") for _ in range(8)]
    watcher, reader, vacuum = server.wire(), server.wire(database="tenant"), server.wire(database="tenant")
    table = "bystander" if CONTROL else "pg_class"
    reader.must(f"BEGIN; SELECT FROM {table}")
    vacuum.send(Query(f"VACUUM FULL {table}"))
    if not until(lambda: watcher.must("SELECT FROM pg_locks WHERE NOT granted")):
        raise RuntimeError("VACUUM FULL does not wait")

    def work(client):
        while client.query("SELECT pg_sleep(0.1)", timeout=2 * SECONDS).end == "I":
            pass

    for client in clients:
        threading.Thread(target=work, args=(client,), daemon=True).start()

    unready, refusals, waiting, deadline = 0, set(), 0, time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        unready += not node.ready()
        try:
            node.sql("SELECT current_database()", user="app", database="shop")
        except Refused as refusal:
            refusals.add(refusal.args[0].code or refusal.args[0].end)
        waiting = max(waiting, len(watcher.must("SELECT FROM pg_locks WHERE NOT granted")) - 1)
        time.sleep(0.1)
    expect(
        not unready and not refusals and waiting <= MAX_BACKENDS,
        f"/readyz failed {unready} times, clients of another database got {sorted(refusals)}, and {waiting} backends waited for the lock",
    )


main(case)
