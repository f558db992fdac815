"""A procedure is replaced by one that turns `synchronous_commit` off and commits; its next call succeeds before it is durable, and a crash loses the row.

Control: the procedure turns it off from the start.
"""

from rig import CONTROL, expect, main

STORE = "CREATE OR REPLACE PROCEDURE store(k int) LANGUAGE plpgsql AS $$BEGIN {} INSERT INTO history VALUES (k); COMMIT; END$$"
LOWER = "SET LOCAL synchronous_commit = off;"


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    server.sql("CREATE TABLE history (n int PRIMARY KEY)", STORE.format(LOWER if CONTROL else ""), "CHECKPOINT")
    client = site.proxy(server).wire()

    def call(n):
        if not (reply := client.execute(f"CALL store({n})")).ok:
            raise RuntimeError(f"the call gave {reply}")

    for n in range(3):
        call(n)
    client.must(";")  # answered once its backend has been checked
    if not CONTROL:
        server.sql(STORE.format(LOWER))
    call(3)
    server.stop("immediate")
    expect(server.start().sql("SELECT FROM history WHERE n = 3"), "the acknowledged call's row is gone")


main(case)
