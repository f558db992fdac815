"""A Describe parses a statement again, whose literal runs a domain's check that writes. Each row that was there at its answer outlasts a crash."""

from rig import CONTROL, SYNC, Describe, Parse, main, same


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    server.sql(
        "CREATE TABLE seen (n int)",
        "CREATE FUNCTION see(n int) RETURNS bool LANGUAGE sql AS 'INSERT INTO seen VALUES (n) RETURNING true'",
        "CREATE DOMAIN watched AS int CHECK (see(VALUE))",
    )
    client = site.proxy(server).wire()
    client.must(f"SET synchronous_commit = {'on' if CONTROL else 'off'}")
    client.send(Parse("SELECT '{1}'::watched[]", "s"), SYNC).read()
    for _ in range(5):
        assert client.send(Describe("S", "s"), SYNC).read().ok
    rows = server.value("SELECT count(*) FROM seen")
    server.stop("immediate")
    server.start()
    same(rows, server.value("SELECT count(*) FROM seen"), "rows before and after the crash")


main(case)
