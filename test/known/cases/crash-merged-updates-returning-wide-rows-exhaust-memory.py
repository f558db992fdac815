"""800 clients that each update one wide row by its key, with RETURNING *, take a node past 300 MB, where a memory cap kills it.

Each row has 40 documents of 60 KB. The manual says that a result of over 64 KB runs alone, but that bound is for each column, and a batch
is cut only by the size of its parameters. With rows of 500 KB and 2,000 clients a node grew to 1,360 MB, and to 110 MB with no-merge.
Who meets it: plain use: an ORM that ends each UPDATE in RETURNING * (Sequelize, Prisma), on rows with several large text or jsonb columns.
Control: the node has no-merge for the table, and streams the rows.
"""

import concurrent.futures
import contextlib
import resource
import threading
import time

from rig import CONTROL, Query, expect, main

CAP = 300  # megabytes
CLIENTS, ROUNDS, COLUMNS, WIDTH = 800, 3, 40, 60_000


def cap_memory(node):
    with contextlib.suppress(OSError):  # the node has ended
        while node.megabytes() <= CAP:
            time.sleep(0.005)
        node.process.kill()


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = site.postgres(fsync="off")
    documents = ", ".join(f"part_{n} text DEFAULT repeat('x', {WIDTH})" for n in range(COLUMNS))
    server.wire(timeout=60).must(f"CREATE TABLE page (id int PRIMARY KEY, views int, {documents}); INSERT INTO page SELECT generate_series(0, {CLIENTS}), 0")
    node = site.proxy(server, "--max-backends", 24, *(["--no-merge", "page"] if CONTROL else []), env={"GOMEMLIMIT": f"{CAP * 8 // 10}MiB"})
    threading.Thread(target=cap_memory, args=(node,), daemon=True).start()
    update = "UPDATE page SET views = views + 1 WHERE id = {} RETURNING *".format
    bystander, clients = node.wire(), [node.wire(timeout=60) for _ in range(CLIENTS)]
    bystander.must(update(CLIENTS))
    served = 0
    with concurrent.futures.ThreadPoolExecutor(100) as threads:
        for _ in range(ROUNDS):
            for key, client in enumerate(clients):
                client.send(Query(update(key)))
            served += sum(threads.map(lambda client: client.read().ok, clients))
    other = bystander.query("SELECT 2")
    expect(other.ok, f"the node grew past {CAP} MB and was killed; another client got: {other}")
    expect(served == ROUNDS * CLIENTS, f"only {served} updates succeeded")


main(case)
