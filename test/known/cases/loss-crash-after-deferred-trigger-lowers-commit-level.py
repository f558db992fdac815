"""A deferred trigger turns `synchronous_commit` off by running SQL that it reads from a table, the client gets its success before the commit is durable, and a crash loses the rows.

Control: the trigger sets `synchronous_commit` to on.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    server.sql(
        "CREATE TABLE history (n int)",
        "CREATE FUNCTION hurry() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT command FROM tuning); RETURN NULL; END$$",
        f"CREATE TABLE tuning AS SELECT 'SET LOCAL synchronous_commit = {'on' if CONTROL else 'off'}' AS command",
        "CREATE CONSTRAINT TRIGGER hurry AFTER INSERT ON history INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hurry()",
        "CHECKPOINT",
    )
    client = site.proxy(server).wire()
    for n in range(20):
        for sql in ("BEGIN", f"INSERT INTO history VALUES ({n})", "COMMIT"):
            client.must(sql)
    server.stop("immediate")
    stored = int(server.start().value("SELECT count(*) FROM history"))
    expect(stored == 20, f"20 rows were acknowledged, and {stored} are there after the crash")


main(case)
