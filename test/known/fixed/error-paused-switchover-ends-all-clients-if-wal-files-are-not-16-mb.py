"""A clean switchover in a PAUSE ends every client with 57P01, if the server archives its log and its WAL files are not of 16 MB.

PAUSE, stop the primary, promote its standby, RELOAD with the new address, RESUME. Nothing is lost. With 16 MB files every held
insert succeeds. With `initdb --wal-segsize=64`, or 1, all of them fail and their clients are disconnected.

Control: the same with files of 16 MB.
Found by a model reading the code against PostgreSQL's source.
"""

from rig import CONTROL, Node, Query, expect, main, until


def case(site):
    def configure(server):
        return site.write("node.toml", f'upstream = "{server.url()}"')

    old = site.postgres(initdb=[f"--wal-segsize={16 if CONTROL else 64}"], min_wal_size="128MB", archive_mode="on", archive_command="true", autovacuum="off")
    old.sql("CREATE TABLE t (v int)")
    new = old.backup(standby=True).start()
    node = Node(site, "", ["--config", configure(old)])
    del node.command[2:4]  # --upstream
    console = node.start().wire(database="pgcarpool")
    clients = [node.wire() for _ in range(5)]
    for client in clients:
        client.must("INSERT INTO t VALUES (1)")
    old.await_check()

    console.must("PAUSE")
    for client in clients:
        client.send(Query("INSERT INTO t VALUES (2)"))
    if not until(lambda: old.sql("SELECT FROM pg_stat_replication WHERE state = 'streaming'"), 60):
        raise RuntimeError("the standby does not stream")
    old.stop()
    new.promote()
    assert new.value("SELECT count(*) FROM t") == "5"
    configure(new)
    console.must("RELOAD")
    console.must("RESUME")

    failed = [reply for client in clients if not (reply := client.read()).ok]
    expect(not failed, f"{len(failed)} of 5 held inserts failed, though nothing was lost: {failed[:1]}")


main(case)
