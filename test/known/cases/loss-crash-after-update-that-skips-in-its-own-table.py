"""An `UPDATE` of no rows fires a trigger that inserts into the same table with `DO NOTHING`; it succeeds although the row that it met is not durable yet, and a crash loses that row.

Control: the UPDATE is of another table.
"""

from rig import CONTROL, expect, main

TABLE = "other" if CONTROL else "history"


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    server.sql(
        "CREATE TABLE history (n int PRIMARY KEY); CREATE TABLE other (n int)",
        """CREATE FUNCTION repeat_last() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO history SELECT max(n) FROM history ON CONFLICT DO NOTHING; RETURN NULL; END'""",
        f"CREATE TRIGGER repeat_last AFTER UPDATE ON {TABLE} EXECUTE FUNCTION repeat_last()",
        "CHECKPOINT",
    )
    client, rival = site.proxy(server).wire(), server.wire(synchronous_commit="off")
    for n in range(20):
        rival.must(f"INSERT INTO history VALUES ({n})")
        assert client.execute(f"UPDATE {TABLE} SET n = n WHERE n < 0").ok
    server.stop("immediate")
    stored = int(server.start().value("SELECT count(*) FROM history"))
    expect(stored == 20, f"20 inserts succeeded, and {stored} rows are there after the crash")


main(case)
