"""The node takes, with no operator, a promoted standby that lacks a transaction which the node confirmed seconds earlier.

A transaction writes, another client commits a row, the standby's link stalls, and the first transaction commits. Later the primary dies
and the standby is promoted. The node takes it at once and confirms new rows there, so the old primary's row is lost for good.
The second way needs no other client: one transaction that has rolled back 300 savepoints. The release has the first way too, but refuses in the second.

Control: the older transaction commits first, and no savepoint is rolled back. The node then refuses.
Found by a model testing the fixes for failovers.
"""

from rig import CONTROL, HOST, Query, expect, main, until


def attempt(site, way):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (what text UNIQUE)")
    link, standby = site.relay(primary), primary.backup(standby=True)
    with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = 'host={HOST} port={link.port} user=postgres'\n")
    standby.start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable")
    older, other, watcher = node.wire(), node.wire(), standby.wire()
    other.must("INSERT INTO t VALUES ('earlier')")
    node.wire().send(Query("SELECT pg_sleep(60)"))  # with other work under way, the node checks only twice a second
    primary.await_check()

    if way == "overtaken":
        older.must("BEGIN; INSERT INTO t VALUES ('" + ("first" if CONTROL else "confirmed") + "')")
        if CONTROL:
            older.must("COMMIT")
        else:
            other.must("INSERT INTO t VALUES ('first')")
        assert until(lambda: watcher.must("SELECT FROM t WHERE what = 'first'"), step=0.001)
        link.down.clear()
        other.must("INSERT INTO t VALUES ('confirmed')") if CONTROL else older.must("COMMIT")
    else:
        link.down.clear()
        undone = "SAVEPOINT s; INSERT INTO t VALUES ('undone'); ROLLBACK TO s; RELEASE s;" * (0 if CONTROL else 300)
        older.must(f"BEGIN; INSERT INTO t VALUES ('confirmed'); {undone} COMMIT")
    primary.await_check()
    primary.stop("immediate")
    link.cut()
    until(lambda: not node.ready())
    standby.promote()
    until(lambda: node.ready() or "USE" in node.get("/readyz")[1])
    if until(node.ready, 2) and node.value("SELECT count(*) FROM t WHERE what = 'confirmed'") == "0":
        node.sql("INSERT INTO t VALUES ('later')")
        return way


def case(site):
    lost = [way for way in ("overtaken", "savepoints") if attempt(site, way)]
    expect(not lost, f"with no USE the node confirms rows on a server that lacks one which it confirmed before the last check: {lost}")


main(case)
