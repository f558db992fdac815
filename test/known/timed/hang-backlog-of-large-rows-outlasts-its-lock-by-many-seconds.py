"""A table is locked for a few seconds while 15,000 clients send it a row of 34 KB each. The node then spends many seconds of CPU
on one mutex: the backlog hardly moves for many seconds after the lock has gone, and large rows for other tables wait for seconds too.

With a steady load of 3,000 such rows a second from 15,000 clients, a lock of 4 s was followed by 11 s at 10 to 550 rows/s, on an idle
server that then took 9,000 a second. Another table's rows waited for 7 s.

Control: the same clients and lock, with rows of 31 KB, which need no message memory.
Found by a model testing at the limits.
"""

import os
import resource
import selectors
import threading
import time

from rig import CONTROL, Query, expect, main

CLIENTS, BODY = 15000, "x" * (31000 if CONTROL else 34000)


def cpu(node):
    with open(f"/proc/{node.process.pid}/stat") as file:
        fields = file.read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = site.postgres(shared_buffers="128MB")
    server.sql(*(f"CREATE TABLE {name} (id bigserial PRIMARY KEY, client int, body text)" for name in ("documents", "others")))
    node = site.proxy(server)
    clients, bystander, holder = [node.wire() for _ in range(CLIENTS)], node.wire(), server.wire()
    insert = lambda table, n: Query(f"INSERT INTO {table} (client, body) VALUES ({n}, '{BODY}') RETURNING client")
    for table in ("documents", "others"):
        bystander.send(insert(table, -1)).read()

    waits, over = [], threading.Event()

    def stand_by():
        while not over.wait(0.05):
            sent = time.monotonic()
            bystander.send(insert("others", 0)).read(timeout=90)
            waits.append(time.monotonic() - sent)

    holder.must("BEGIN; LOCK documents")
    before = cpu(node)
    for n, client in enumerate(clients):
        if n == 1000:  # these fill the room, and have waited for two checks when the others come
            time.sleep(3)
        client.send(insert("documents", n))
    time.sleep(1)
    holder.must("COMMIT")
    freed = time.monotonic()
    watcher = threading.Thread(target=stand_by)
    watcher.start()

    ready, wrong = selectors.DefaultSelector(), 0
    for n, client in enumerate(clients):
        ready.register(client.socket, selectors.EVENT_READ, (n, client))
    while ready.get_map() and time.monotonic() < freed + 80:
        for key, _ in ready.select(1):
            n, client = key.data
            wrong += client.read().rows != [(str(n),)]
            ready.unregister(client.socket)
    took, used = time.monotonic() - freed, cpu(node) - before
    over.set()
    watcher.join()
    told = (
        f"the node used {used / CLIENTS * 1e6:.0f} us of CPU for each of {CLIENTS} rows; the last was answered {took:.1f} s after the lock had gone; "
        f"a row for another table waited {max(waits, default=0):.1f} s after that; {wrong} failed, {len(ready.get_map())} unanswered"
    )
    expect(max(waits, default=0) < 1.5 and not wrong and not ready.get_map(), told)
    return told


main(case)
