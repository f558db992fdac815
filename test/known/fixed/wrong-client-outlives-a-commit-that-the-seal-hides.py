"""A lone server names one commit as its last, though an asynchronous one lies behind it in the log. A client reads that one's row,
a health check passes, and the server crashes and loses the row. The named commit is there, so the client stays.

Two commits swap places so only within microseconds. Here the link gives the health checks the earlier one instead.
Directly the connection would have ended. Control: the second transaction stays open, and the client must stay.
"""

import os
import re
import signal

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(track_commit_timestamp="on", autovacuum="off")
    server.sql("CREATE TABLE t (v int)")
    link = site.relay(server)
    node = site.proxy(link)
    client, rival = node.wire(), server.wire()
    client.must("TABLE t")
    writer = int(server.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'"))
    os.kill(writer, signal.SIGSTOP)  # it would flush within wal_writer_delay
    site.defer(lambda: os.kill(writer, signal.SIGCONT))
    server.await_check()
    rival.must("CHECKPOINT")
    rival.must("BEGIN; INSERT INTO t VALUES (1); COMMIT; SET synchronous_commit = off; BEGIN; INSERT INTO t VALUES (2)")
    [[xid, at]] = server.sql("SELECT xid, (date_part('epoch', timestamp) * 1e6)::int8 FROM pg_last_committed_xact()")
    [[later]] = rival.must("SELECT pg_current_xact_id()")
    link.rewrite = lambda data: re.sub(later.encode() + rb"\0\0\0\x10\d{16}", f"{xid}\0\0\0\x10{at}".encode(), data)
    if not CONTROL:
        rival.must("COMMIT")
    seen = client.must("TABLE t")
    server.await_check()
    os.kill(writer, signal.SIGKILL)
    server.stop("immediate")
    server.start()
    assert until(lambda: len(node.taken()) > 1 and node.ready(), 60)
    again = client.query("TABLE t")
    expect(again.rows == seen if again.ok else not CONTROL, f"the client read {seen}, and then got {again}")


main(case)
