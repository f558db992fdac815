"""On a `replication=database` connection, a `SELECT` calls a function whose `DO NOTHING` skips a row; it succeeds although the row that it met is not durable yet, and a crash loses that row.

Control: the insert is sent by itself.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(wal_level="logical", wal_writer_delay="10s", autovacuum="off")
    server.sql(
        "CREATE TABLE history (n int PRIMARY KEY)",
        "CREATE FUNCTION store(int) RETURNS void LANGUAGE sql AS 'INSERT INTO history VALUES ($1) ON CONFLICT DO NOTHING'",
        "CHECKPOINT",
    )
    client, rival = site.proxy(server).wire(replication="database"), server.wire(synchronous_commit="off")
    for n in range(20):
        rival.must(f"INSERT INTO history VALUES ({n})")
        client.must(f"INSERT INTO history VALUES ({n}) ON CONFLICT DO NOTHING" if CONTROL else f"SELECT store({n})")
    server.stop("immediate")
    stored = int(server.start().value("SELECT count(*) FROM history"))
    expect(stored == 20, f"20 inserts succeeded, and {stored} rows are there after the crash")


main(case)
