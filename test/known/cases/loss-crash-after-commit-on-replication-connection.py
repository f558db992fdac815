"""With `synchronous_commit=off`, SQL sent over a `replication=database` connection gets its success before it is durable, and a crash loses the rows.

Control: the connection is an ordinary one.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(wal_level="logical", synchronous_commit="off", wal_writer_delay="10s", autovacuum="off")
    server.sql("CREATE TABLE history (n int)", "CHECKPOINT")
    client = site.proxy(server).wire(**({} if CONTROL else {"replication": "database"}))
    for n in range(20):
        client.must(f"INSERT INTO history VALUES ({n})")
    server.stop("immediate")
    stored = int(server.start().value("SELECT count(*) FROM history"))
    expect(stored == 20, f"20 rows were acknowledged, and {stored} are there after the crash")


main(case)
