"""The node takes, with no operator, a promoted standby that lacks a row which the node has just confirmed, unless the write was a bare INSERT.

The standby's link stalls, a client writes, and the primary dies before the next health check. After a plain INSERT the node now refuses the standby.
It still takes it if the row was written by WITH .. INSERT, SELECT f(), CALL or COPY, or by a transaction that also read an unlogged table.
The release takes it in all ways, so the fix is incomplete.

Control: the same row by INSERT .. SELECT.
Found by a model testing the fixes for failovers.
"""

import os
import signal

from rig import CONTROL, HOST, Query, expect, main, message, until

WAYS = {
    "WITH": "WITH x AS (INSERT INTO t VALUES (1) RETURNING v) SELECT * FROM x",
    "function": "SELECT f()",
    "COPY": "COPY t FROM STDIN",
    "beside an unlogged table": "BEGIN; SELECT FROM cache; INSERT INTO t VALUES (1); COMMIT",
}


def is_lost(site, sql):
    def write():
        client.send(Query(sql))
        if sql.startswith("COPY"):
            client.read("G")
            client.send(message("d", b"1\n"), message("c"))
        assert client.read().ok

    primary = site.postgres(autovacuum="off")
    primary.sql(
        "CREATE TABLE t (v int)",
        "CREATE UNLOGGED TABLE cache (v int)",
        "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM t WHERE v < 0; INSERT INTO t VALUES (1); END'",
    )
    link, standby = site.relay(primary), primary.backup(standby=True)
    with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = 'host={HOST} port={link.port} user=postgres'\n")
    standby.start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable")
    client = node.wire()
    write()
    with open(f"{primary.data}/postmaster.pid") as file:
        postmaster = int(file.readline())
    node.wire().send(Query("SELECT pg_sleep(60)"))  # with other work under way, the node checks only twice a second
    primary.await_check()

    link.down.clear()
    write()
    os.kill(postmaster, signal.SIGQUIT)
    link.cut()
    until(lambda: not node.ready())
    standby.promote()
    until(lambda: node.ready() or "USE" in node.get("/readyz")[1])
    return until(node.ready, 1) and node.value("SELECT count(*) FROM t") == "1"


def case(site):
    ways = {"INSERT": "INSERT INTO t SELECT 1"} if CONTROL else WAYS
    lost = [way for way, sql in ways.items() if is_lost(site, sql)]
    expect(not lost, f"with no USE the node uses a server that lacks a row which it has confirmed, written by: {lost}")


main(case)
