"""No role may call pg_last_wal_replay_lsn. A client reads a row whose commit is not on the disk, and one of the server's processes is killed.
The server recovers under its old start time, without the row. The node notices nothing: it keeps what it has learnt, and the reader stays connected.

Control: the function may be called.
Found by a model reading the manual's limits.
"""

import os
import signal

from rig import CONTROL, expect, main, until

LAST = "SELECT FROM t WHERE v = 'last'"


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    server.sql("CREATE TABLE t (v text)", "CREATE ROLE app LOGIN", "GRANT ALL ON t TO app")
    if not CONTROL:
        server.sql("REVOKE EXECUTE ON FUNCTION pg_last_wal_replay_lsn FROM PUBLIC")
    node = site.proxy(server.url("app"))
    reader, idler, victim = node.wire("app"), node.wire("app"), server.wire()
    pid = int(victim.must("SELECT pg_backend_pid()")[0][0])
    reader.must(LAST)
    victim.must("SET synchronous_commit = off; INSERT INTO t VALUES ('last')")
    assert reader.must(LAST)
    os.kill(pid, signal.SIGKILL)
    assert until(lambda: "redo done" in server.log() and server.log().count("ready to accept connections") == 2, 60)
    expect(idler.query("TABLE t").ok, "a client that had had no answer was ended")
    expect(not reader.query("TABLE t").ok or server.sql(LAST), "the reader has outlived the row")


main(case)
