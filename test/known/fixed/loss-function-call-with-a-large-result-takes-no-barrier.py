"""A fast-path function call that stores a row and returns over 32 KiB is acknowledged before its commit is on disk. A crash then loses the row.

The client has synchronous_commit = off, for which the node takes a barrier. New: the released program is right.

Who meets it: contrived: PQfn or JDBC's Fastpath, for a function that writes and has a large result.
Control: the result has 100 bytes.
"""

import struct

from rig import CONTROL, expect, main, message


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    server.sql("CREATE TABLE t (n int)")
    server.sql(f"CREATE FUNCTION store() RETURNS text LANGUAGE sql AS $$INSERT INTO t VALUES (1) RETURNING repeat('x', {100 if CONTROL else 100_000})$$")
    function = int(server.value("SELECT 'store'::regproc::oid"))
    client = site.proxy(server).wire()
    client.must("SET synchronous_commit = off")
    confirmed = sum(client.send(message("F", struct.pack("!IHHH", function, 0, 0, 0))).read().ok for _ in range(5))
    server.stop("immediate")
    server.start()
    stored = int(server.value("SELECT count(*) FROM t"))
    expect(stored == confirmed, f"{confirmed} calls were acknowledged, and {stored} rows are left after a crash")
    return f"{stored} rows"


main(case)
