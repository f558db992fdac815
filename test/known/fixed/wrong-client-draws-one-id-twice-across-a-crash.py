"""A client draws a value in a transaction that rolls back, so nothing flushes the sequence's record. A health check finds the server quiet, and takes
the log that is not on the disk for what reads have left. The server crashes, and its last commit vouches for it. The client stays, and draws that value again.

Directly its connection would have ended. Control: the transaction commits.
"""

import os
import signal

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(track_commit_timestamp="on", autovacuum="off")
    server.sql("CREATE SEQUENCE s")
    node = site.proxy(server)
    client = node.wire()
    client.must("SELECT FROM s")
    writer = int(server.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'"))
    os.kill(writer, signal.SIGSTOP)  # it would flush within wal_writer_delay
    drawn = client.must("BEGIN; SELECT nextval('s'); " + ("COMMIT" if CONTROL else "ROLLBACK"))
    server.await_check(), server.await_check()
    os.kill(writer, signal.SIGKILL)
    server.stop("immediate")
    server.start()
    assert until(lambda: len(node.taken()) > 1 and node.ready(), 60)
    again = client.query("SELECT nextval('s')")
    expect(not again.ok or again.rows != drawn, f"one connection has drawn {drawn} twice")


main(case)
