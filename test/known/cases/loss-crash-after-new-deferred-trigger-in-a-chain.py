"""A table gets a deferred trigger that turns `synchronous_commit` off; the next `COMMIT AND CHAIN` succeeds before it is durable, and a crash loses its row.

Control: a plain COMMIT.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    server.sql("CREATE TABLE history (n int)")
    client = site.proxy(server).wire()
    for sql in "BEGIN", "INSERT INTO history VALUES (0)", "COMMIT", ";":
        client.must(sql)
    server.sql(
        "CREATE FUNCTION hurry() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN SET LOCAL synchronous_commit = off; RETURN NULL; END$$",
        "CREATE CONSTRAINT TRIGGER hurry AFTER INSERT ON history INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hurry()",
        "CHECKPOINT",
    )
    client.must("BEGIN")
    for n in range(1, 21):
        client.must(f"INSERT INTO history VALUES ({n})")
        client.must("COMMIT" if CONTROL and n == 20 else "COMMIT AND CHAIN")
    server.stop("immediate")
    stored = int(server.start().value("SELECT count(*) FROM history"))
    expect(stored == 21, f"21 rows were acknowledged, and {stored} are there after the crash")


main(case)
