"""Updates by key that set only the changed columns of a wide table, as ActiveRecord's do, grow a node until a memory cap kills it.

Each set of columns is a form, and each form keeps its own copy of the whole table's definition: 100 KB for an UPDATE of 3 columns
out of 200, and 280 KB for an INSERT of 100 of them. max-insert-forms lets 10,000 stay, which is 1 to 3 GB. Here a node with 512 MB dies.
Who meets it: plain use: a table of some hundred columns, and an ORM that writes only those that have changed or are not NULL.
Control: the updates always set the same columns.
"""

import concurrent.futures
import contextlib
import random
import threading
import time

from rig import CONTROL, expect, main

CAP = 512  # megabytes
COLUMNS, CLIENTS, FORMS = 400, 3, 9000


def cap_memory(node):
    with contextlib.suppress(OSError):  # the node has ended
        while node.megabytes() <= CAP:
            time.sleep(0.005)
        node.process.kill()


def case(site):
    server = site.postgres(fsync="off")
    columns = [f"attribute_{n}" for n in range(COLUMNS)]
    server.sql(
        f"CREATE TABLE customer (id int PRIMARY KEY, {', '.join(f'{name} text' for name in columns)})",
        f"INSERT INTO customer (id) SELECT generate_series(0, {CLIENTS})",
    )
    node = site.proxy(server, env={"GOMEMLIMIT": f"{CAP * 9 // 10}MiB"})
    threading.Thread(target=cap_memory, args=(node,), daemon=True).start()
    bystander, end, sent = node.wire(), time.monotonic() + 75, []

    def work(key):
        client = node.wire()
        for n in range(key, FORMS, CLIENTS):
            changed = sorted(random.Random(0 if CONTROL else n).sample(columns, 3))
            update = f"UPDATE customer SET {', '.join(f'{name} = {n}' for name in changed)} WHERE id = {key}"
            if not all(client.query(update).ok for _ in range(6)) or time.monotonic() > end:
                return
            sent.append(n)

    with concurrent.futures.ThreadPoolExecutor(CLIENTS) as threads:
        list(threads.map(work, range(CLIENTS)))
    other = bystander.query("SELECT 2")
    expect(other.ok, f"after {len(sent)} forms the node grew past {CAP} MB and was killed; another client got: {other}")
    if len(sent) < FORMS:
        raise RuntimeError(f"only {len(sent)} forms were sent, and the node has {node.megabytes()} MB")
    return f"the node has {node.megabytes()} MB"


main(case)
