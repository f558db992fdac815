"""Twenty clients that call a function with EXECUTE format('.. %I', name) at once, in a database of 8,000 tables, make a new node outgrow a memory cap.

One client alone needs 100 MB and 2 s. But each of them reads all tables' definitions for itself: with 10,000 tables and 16 clients the node
took 850 MB, the server 1.5 GB, and the first answer 9 s. With 20,000 tables and 30 clients none came in 23 s, and the node passed 3 GB.
The manual says only that such a name is "slow to verify".
Who meets it: plain use: a large catalog, such a function, and a node that starts under load.
Control: one client calls the function before the others do.
"""

import concurrent.futures
import contextlib
import threading
import time

from rig import CONTROL, Query, expect, main

CAP = 400  # megabytes
TABLES, CLIENTS = 8000, 20
CALL = "SELECT count_rows(name) FROM watched"


def cap_memory(node):
    with contextlib.suppress(OSError):  # the node has ended
        while node.megabytes() <= CAP:
            time.sleep(0.005)
        node.process.kill()


def case(site):
    server = site.postgres(fsync="off", max_locks_per_transaction=256)

    def create(first):
        server.sql("".join(f"CREATE TABLE t{n} (id serial, state int DEFAULT 0, at timestamptz DEFAULT now());" for n in range(first, first + 250)))

    with concurrent.futures.ThreadPoolExecutor(4) as threads:
        list(threads.map(create, range(0, TABLES, 250)))
    server.sql(
        "CREATE TABLE watched AS SELECT 't1' AS name",
        "CREATE FUNCTION count_rows(name text) RETURNS bigint LANGUAGE plpgsql AS "
        "$$DECLARE n bigint; BEGIN EXECUTE format('SELECT count(*) FROM %I', name) INTO n; RETURN n; END$$",
        "ANALYZE pg_class, pg_attribute, pg_attrdef, pg_type",
    )
    node = site.proxy(server, env={"GOMEMLIMIT": f"{CAP * 8 // 10}MiB"})
    threading.Thread(target=cap_memory, args=(node,), daemon=True).start()
    bystander, clients = node.wire(), [node.wire(timeout=45) for _ in range(CLIENTS)]
    if CONTROL:
        clients[0].must(CALL)
    for client in clients:
        client.send(Query(CALL))
    served = sum(client.read().ok for client in clients)
    other = bystander.query("SELECT 2")
    expect(other.ok, f"the node grew past {CAP} MB and was killed; another client got: {other}")
    expect(served == CLIENTS, f"only {served} calls succeeded")


main(case)
