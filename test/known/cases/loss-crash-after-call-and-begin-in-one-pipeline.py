"""With `synchronous_commit=off`, a pipeline calls a procedure that commits and then begins a transaction; the call gets its success before its commit is durable, and a crash loses the rows.

Control: the pipeline ends before the BEGIN.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main


def case(site):
    server = site.postgres(synchronous_commit="off", wal_writer_delay="10s", autovacuum="off")
    server.sql(
        "CREATE TABLE history (n int)",
        "CREATE PROCEDURE store() LANGUAGE plpgsql AS $$BEGIN INSERT INTO history VALUES (1); COMMIT; END$$",
        "CHECKPOINT",
    )
    node = site.proxy(server)
    clients = [node.wire() for _ in range(8)]
    for client in clients:
        client.send(Parse("CALL store()"), Bind(), Execute())
        assert not CONTROL or client.send(SYNC).read().ok
        assert client.send(Parse("BEGIN"), Bind(), Execute(), SYNC).read().ok
    server.stop("immediate")
    stored = int(server.start().value("SELECT count(*) FROM history"))
    expect(stored == 8, f"8 calls were acknowledged, and {stored} rows are there after the crash")


main(case)
