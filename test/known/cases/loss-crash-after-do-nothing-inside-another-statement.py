"""An insert with `DO NOTHING` inside an `UPDATE`, `COPY` or `EXPLAIN ANALYZE` succeeds although the row that it met is not durable yet, and a crash loses that row.

Control: the insert is a statement of its own.
"""

from rig import CONTROL, expect, main

INSERT = "INSERT INTO history VALUES ({}) ON CONFLICT DO NOTHING"
FORMS = (
    f"WITH w AS ({INSERT} RETURNING n) UPDATE totals SET n = totals.n + 1 FROM w",
    f"COPY ({INSERT} RETURNING n) TO STDOUT",
    f"EXPLAIN ANALYZE {INSERT}",
)


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    server.sql("CREATE TABLE history (n int PRIMARY KEY); CREATE TABLE totals AS SELECT 0 AS n", "CHECKPOINT")
    client, rival = site.proxy(server).wire(), server.wire(synchronous_commit="off")
    for n in range(21):
        rival.must(f"INSERT INTO history VALUES ({n})")
        client.must((INSERT if CONTROL else FORMS[n % 3]).format(n))
    server.stop("immediate")
    stored = int(server.start().value("SELECT count(*) FROM history"))
    expect(stored == 21, f"21 inserts succeeded, and {stored} rows are there after the crash")


main(case)
