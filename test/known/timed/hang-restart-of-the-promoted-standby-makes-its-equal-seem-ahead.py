"""An ordinary failover that loses nothing now waits for an operator, if the standby was restarted before its promotion.

The primary dies during an open transaction, so its log ends within a record. Both standbys have received exactly the same, and replayed all commits.
One is restarted, as for a primary's settings, and promoted. The node has watched that, yet says that it "lacks rows that" the other has. The release takes it.

Control: the standby is not restarted.
Found by a model testing the fixes for failovers.
"""

import time

from rig import CONTROL, HOST, expect, main, until

POSITIONS = "SELECT pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()"


def case(site):
    primary = site.postgres(autovacuum="off", wal_writer_flush_after=0)
    primary.sql("CREATE TABLE t (v int)")
    successor, mate = primary.backup(standby=True).start(), primary.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{','.join(f'{HOST}:{one.port}' for one in (primary, successor, mate))}/postgres?sslmode=disable")
    node.sql("INSERT INTO t VALUES (1)")
    time.sleep(3)
    writer = primary.wire()
    writer.must("BEGIN")

    def is_torn():
        writer.must("INSERT INTO t SELECT generate_series(1, 5000)")
        time.sleep(0.6)
        return len(set(mate.sql(POSITIONS)[0])) == 2

    assert until(is_torn, 30)
    primary.stop("immediate")
    assert until(lambda: successor.sql(POSITIONS) == mate.sql(POSITIONS))
    if not CONTROL:
        successor.stop()
        successor.start()
    time.sleep(2.5)  # the node sees it as a standby
    successor.promote()
    assert successor.value("SELECT count(*) FROM t") == mate.value("SELECT count(*) FROM t") == "1"
    expect(until(node.ready, 10), f"both standbys had the same log, and the node says: {node.get('/readyz')[1]}")


main(case)
