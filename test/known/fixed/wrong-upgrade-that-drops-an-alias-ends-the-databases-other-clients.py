"""An UPGRADE drops an alias that nobody uses. All clients that came by the database's own name are cut off, and their writes are uncertain.

Their name leads where it did. Pointing the alias at another database does the same.

Who meets it: plain use.
Control: the alias stays.
"""

import threading
import time
from collections import Counter

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE DATABASE shop")
    server.sql("CREATE TABLE t (id serial PRIMARY KEY, v int)", database="shop")
    node = site.proxy(server, "--config", site.write("node.toml", 'databases = ["store=shop"]\n'))
    failures, stop = [], threading.Event()

    def write(client):
        while not stop.is_set():
            if not (reply := client.query("INSERT INTO t (v) VALUES (1)")).ok:
                return failures.append(reply.code or reply.end)

    writers = [threading.Thread(target=write, args=(node.wire(database="shop"),)) for _ in range(16)]
    for writer in writers:
        writer.start()
    until(lambda: int(server.value("SELECT count(*) FROM t", database="shop")) > 500)
    if not CONTROL:
        site.write("node.toml", "")
    node.console("UPGRADE")
    time.sleep(1)
    stop.set()
    for writer in writers:
        writer.join()
    expect(not failures, f"of 16 writers that asked for shop, which has not moved: {dict(Counter(failures))}")


main(case)
