"""250 inserts of 1 MB wait for a locked table. The same role's insert of 1 MB into another table waits until that lock has gone. Directly it is stored at once.

Control: 20 inserts wait.
"""

import threading
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

VALUE = "x" * (1 << 20)


def insert(client, table):
    threading.Thread(target=client.send, args=(Parse(f"INSERT INTO {table} VALUES ($1)"), Bind(VALUE), Execute(), SYNC), daemon=True).start()


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE locked (v text)", "CREATE TABLE free (v text)")
    node = site.proxy(server)
    crowd, bystander = [node.wire() for _ in range(20 if CONTROL else 250)], node.wire()
    for table in ("locked", "free"):
        insert(bystander, table)
        expect(bystander.read().ok, "the first inserts failed")
    holder = server.wire()
    holder.must("BEGIN; LOCK locked")
    for client in crowd:
        insert(client, "locked")
    time.sleep(5)
    insert(bystander, "free")
    reply = bystander.read(timeout=15)
    expect(reply.ok, f"the insert into the free table, after 15 s: {reply}")


main(case)
