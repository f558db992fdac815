"""An old partition is locked for long, as by VACUUM FULL or CREATE INDEX. A guarded upsert for another partition meets a row lock of 50 ms. Its client has a statement_timeout of 300 ms.
Directly it succeeds after 50 ms. Through a node it gets 57014.

Control: the old partition is not locked.
Found by a model testing the locks of a flush's reach.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

UPSERT = "INSERT INTO t VALUES ($1, now()) ON CONFLICT (k) DO UPDATE SET at = excluded.at WHERE t.at < excluded.at"


def play(server, end):
    client, job, other, codes = end.wire(statement_timeout=300), server.wire(), server.wire(), []
    for _ in range(40):
        client.execute(UPSERT, 100)
    job.must("BEGIN" if CONTROL else "BEGIN; CREATE INDEX ON old (at)")
    for _ in range(5):
        other.must("BEGIN; UPDATE t SET at = at WHERE k = 100")
        client.send(Parse(UPSERT), Bind(100), Execute(), SYNC)
        time.sleep(0.05)
        other.must("COMMIT")
        codes.append(client.read().code)
    job.must("ROLLBACK")
    return codes


def case(site):
    server = site.postgres(autovacuum="off", fsync="off")
    server.sql("""CREATE TABLE t (k int PRIMARY KEY, at timestamptz) PARTITION BY RANGE (k);
        CREATE TABLE old PARTITION OF t FOR VALUES FROM (0) TO (100); CREATE TABLE new PARTITION OF t FOR VALUES FROM (100) TO (200)""")
    same(play(server, server), play(server, site.proxy(server)))


main(case)
