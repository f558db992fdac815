"""A direct client commits with synchronous_commit off, and a client of the node reads the row. One of the server's processes is killed, as for want of memory.
The server recovers under its old start time, without the row, and the reader stays connected. A merged writer may, since its commit was on the disk.

Control: the commit waits for the disk.
"""

import os
import signal

from rig import CONTROL, expect, main, until

LAST = "SELECT FROM t WHERE v = 'last'"


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    server.sql("CREATE TABLE t (v text)")
    node = site.proxy(server)
    reader, writer, victim = node.wire(), node.wire(), server.wire()
    pid = int(victim.must("SELECT pg_backend_pid()")[0][0])
    reader.must(LAST)
    node.await_merge(lambda: writer.must("INSERT INTO t VALUES ('merged')"))
    victim.must(f"SET synchronous_commit = {CONTROL}; INSERT INTO t VALUES ('last')")
    assert reader.must(LAST)
    os.kill(pid, signal.SIGKILL)
    assert until(lambda: "redo done" in server.log() and server.log().count("ready to accept connections") == 2, 60)
    expect(writer.query("TABLE t").ok, "the merged writer was ended")
    expect(not reader.query("TABLE t").ok or server.sql(LAST), "the reader has outlived the row")


main(case)
