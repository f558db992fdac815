"""A client commits a row, and another opens a transaction, before the node's first health check of a server's run. Seconds later the server crashes.
It has track_commit_timestamp on, and has lost no commit. The idle client was ended all the same.

Control: the check comes first.
Found by a model tracing a test that had failed on a busy machine.
"""

import threading

from rig import CONTROL, Refused, expect, main, until


def case(site):
    server = site.postgres(track_commit_timestamp="on", autovacuum="off", wal_writer_delay="10s")
    server.sql("CREATE TABLE t (v text)")
    link, may_check = site.relay(server), threading.Event()
    link.inspect = lambda _, data: CONTROL or b"wal_segment_size" not in data or may_check.wait()
    node = site.proxy(link, "--connect-timeout", "2m", wait=CONTROL)

    def log_in():
        try:
            return node.wire()
        except (Refused, OSError):
            return None

    idle, other = until(log_in, 60), server.wire()
    node.await_merge(lambda: idle.must("INSERT INTO t VALUES ('committed')"))
    other.must("BEGIN; INSERT INTO t VALUES ('open')")
    may_check.set()
    server.await_check()
    server.stop("immediate")
    server.start()
    assert until(lambda: len(node.taken()) == 2 and node.ready(), 60)
    expect((reply := idle.query("INSERT INTO t VALUES ('later')")).ok, f"the idle client gets {reply}")


main(case)
