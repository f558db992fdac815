"""A long transaction with a savepoint for each row, as Django's get_or_create makes inside atomic(), grows the node until a memory cap kills it.

Each savepoint has a new name, and the node keeps about 1 KB for each statement with a new text until the transaction ends. Here one
client, which sends under 40 MB, takes a node with a limit of 300 MB down, and every other client with it.
Who meets it: plain use: an import or a backfill in one transaction. Any word that changes will do, such as an alias or a cursor's name.
Control: all savepoints have the same name. The node then stays at its size.
"""

import contextlib
import threading
import time

from rig import CONTROL, Query, expect, main

CAP = 300  # megabytes
ROWS, AT_ONCE = 300_000, 200


def cap_memory(node):
    with contextlib.suppress(OSError):  # the node has ended
        while node.megabytes() <= CAP:
            time.sleep(0.005)
        node.process.kill()


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE item (n int)")
    node = site.proxy(server, env={"GOMEMLIMIT": f"{CAP * 8 // 10}MiB"})  # as under a container's limit
    threading.Thread(target=cap_memory, args=(node,), daemon=True).start()
    importer, bystander = node.wire(), node.wire()
    importer.must("BEGIN")
    for first in range(0, ROWS, AT_ONCE):
        texts = []
        for n in range(first, first + AT_ONCE):
            name = f'"s140_x{1 if CONTROL else n}"'
            texts += [f"SAVEPOINT {name}", f"RELEASE SAVEPOINT {name}"]
        texts.insert(1, f"INSERT INTO item VALUES ({first})")
        importer.send(*map(Query, texts))
        if not all(importer.read().ok for _ in texts):
            break
    size = node.megabytes() if node.alive() else CAP
    ended, other = importer.query("COMMIT"), bystander.query("SELECT 2")
    expect(other.ok, f"after {first} savepoints the node grew past {CAP} MB and was killed; another client got: {other}")
    expect(ended.ok, f"the commit gave {ended}")
    return f"the node had {size} MB"


main(case)
