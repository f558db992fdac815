"""With a database for each tenant and one client in each, short transactions with Django's numbered savepoints grow a node until a memory cap kills it.

Each database keeps about 8 MB for as long as it has a client, also an idle one. So 35 databases fill 300 MB, and 130 would fill 1 GiB.
Who meets it: plain use: many databases, and statements whose words vary, such as savepoints, cursors or lists of many lengths.
Control: all savepoints have the same name.
"""

import contextlib
import threading
import time

from rig import CONTROL, Query, expect, main

CAP = 300  # megabytes
DATABASES, SAVEPOINTS, EACH = 45, 8000, 200


def cap_memory(node):
    with contextlib.suppress(OSError):  # the node has ended
        while node.megabytes() <= CAP:
            time.sleep(0.005)
        node.process.kill()


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*(f"CREATE DATABASE tenant_{n}" for n in range(DATABASES)))
    node = site.proxy(server, env={"GOMEMLIMIT": f"{CAP * 8 // 10}MiB"})
    threading.Thread(target=cap_memory, args=(node,), daemon=True).start()
    bystander, clients = node.wire(), [node.wire(database=f"tenant_{n}") for n in range(DATABASES)]
    for served, client in enumerate(clients):
        for first in range(0, SAVEPOINTS, EACH):
            names = [f'"s140_x{1 if CONTROL else n}"' for n in range(first, first + EACH)]
            texts = ["BEGIN", *(f"{verb} {name}" for name in names for verb in ("SAVEPOINT", "RELEASE SAVEPOINT")), "COMMIT"]
            client.send(*map(Query, texts))
            if not all(client.read().ok for _ in texts):
                other = bystander.query("SELECT 2")
                expect(other.ok, f"in the database number {served} the node grew past {CAP} MB and was killed; another client got: {other}")
                raise RuntimeError("a transaction failed")
    return f"the node has {node.megabytes()} MB"


main(case)
