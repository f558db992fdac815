"""An old partition is locked for long. Short transactions take turns at one row of another partition, and a guarded upsert wants that row too. Its client has no timeouts.
Directly it has its turn within a moment. Through a node it waits until the old partition is free.

Control: the old partition is not locked.
Found by a model testing the locks of a flush's reach.
"""

import threading
import time

from rig import CONTROL, main, same

UPSERT = "INSERT INTO t VALUES ($1, now()) ON CONFLICT (k) DO UPDATE SET at = excluded.at WHERE t.at < excluded.at"


def play(server, end):
    client, job, over = end.wire(), server.wire(), threading.Event()
    for _ in range(40):
        client.execute(UPSERT, 100)

    def work():
        other = server.wire()
        while not over.is_set():
            other.query("BEGIN; SELECT FROM new WHERE k = 100 FOR UPDATE; SELECT pg_sleep(0.1); COMMIT")

    job.must("BEGIN" if CONTROL else "BEGIN; CREATE INDEX ON old (at)")
    for _ in range(2):
        threading.Thread(target=work, daemon=True).start()
    time.sleep(0.3)
    ends = []
    while len(ends) < 3 and "silent" not in ends:
        ends.append(client.execute(UPSERT, 100, timeout=10).end)
        time.sleep(0.05)
    over.set()
    job.must("ROLLBACK")
    return ends


def case(site):
    server = site.postgres(autovacuum="off", fsync="off")
    server.sql("""CREATE TABLE t (k int PRIMARY KEY, at timestamptz) PARTITION BY RANGE (k);
        CREATE TABLE old PARTITION OF t FOR VALUES FROM (0) TO (100); CREATE TABLE new PARTITION OF t FOR VALUES FROM (100) TO (200)""")
    same(play(server, server), play(server, site.proxy(server)))


main(case)
