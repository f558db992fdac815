"""Clients on `replication=database` connections keep selecting a function that writes; PAUSE does not return, and they write on.

Control: they send the UPDATE itself.
"""

import threading
import time

from rig import CONTROL, Query, expect, main

WRITE = "UPDATE beat SET n = n + 1"


def case(site):
    server = site.postgres(wal_level="logical", commit_delay=20000, commit_siblings=0)  # a slow disk
    server.sql("CREATE TABLE beat AS SELECT 0 AS n", f"CREATE FUNCTION beat() RETURNS void LANGUAGE sql AS '{WRITE}'")
    node = site.proxy(server)

    def work(client):
        while client.query(WRITE if CONTROL else "SELECT beat()").ok:
            pass

    for _ in range(8):
        threading.Thread(target=work, args=(node.wire(replication="database"),), daemon=True).start()
    console = node.wire(database="pgcarpool")
    for _ in range(8):  # a pause settles if it finds a moment with no writer
        time.sleep(1)
        before = int(server.value("TABLE beat"))
        reply = console.send(Query("PAUSE")).read(timeout=15)
        expect(reply.ok, f"PAUSE gave {reply!r} in 15 s, and {int(server.value('TABLE beat')) - before} more writes were committed")
        console.must("RESUME")


main(case)
