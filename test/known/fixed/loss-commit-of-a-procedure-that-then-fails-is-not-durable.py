"""Under synchronous_commit = off a procedure commits, and then fails. That commit must be on disk before the client hears of the failure."""

from rig import expect, main


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    server.sql("CREATE TABLE t (a int)", "CREATE PROCEDURE p() LANGUAGE plpgsql AS $$BEGIN INSERT INTO t VALUES (1); COMMIT; RAISE 'stopped after 1'; END$$")
    client, watcher = site.proxy(server).wire(), server.wire()
    client.must("SET synchronous_commit = off")
    for _ in range(5):
        before = watcher.must("SELECT pg_current_wal_insert_lsn()")[0][0]
        assert client.query("CALL p()").code == "P0001"
        expect(watcher.must(f"SELECT pg_current_wal_flush_lsn() > '{before}'") == [("t",)], "the procedure's commit is not on disk")


main(case)
