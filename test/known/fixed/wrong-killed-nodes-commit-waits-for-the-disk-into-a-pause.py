"""A node is killed while a client's commit waits for the log to be written. After a restart PAUSE returns, and then the row appears.

Who meets it: an ordinary fault, beside a disk that stalls.
Control: the log is written before the PAUSE.
"""

import os
import signal

from rig import CONTROL, Query, expect, main, until


def stall_log(server, writer, client):
    """Stops a session that holds the log's lock for its commit_delay, and returns its ID once the client's commit waits for that."""
    pid = int(writer.must("SET commit_delay = 100000; SELECT pg_backend_pid()")[0][0])
    for _ in range(50):
        writer.send(Query("INSERT INTO other VALUES (1)"))
        if writer.read(timeout=0.05).ok:
            continue
        os.kill(pid, signal.SIGSTOP)
        client.send(Query("INSERT INTO t SELECT generate_series(1, 1)"))
        if until(
            lambda: server.sql("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'INSERT INTO t %' AND wait_event_type = 'LWLock' AND wait_event = 'WALWrite'"),
            2,
        ):
            return pid
        os.kill(pid, signal.SIGCONT)
        writer.read(), client.read()
    raise RuntimeError("the log never stalled")


def case(site):
    server = site.postgres(commit_siblings=0, autovacuum="off", wal_writer_delay="10s")
    server.sql("CREATE TABLE t (v int)", "CREATE TABLE other (v int)")
    node, writer = site.proxy(server), server.wire()
    stopped = stall_log(server, writer, node.wire())
    node.process.kill(), node.process.wait()
    console = node.start().wire(database="pgcarpool")
    if CONTROL:
        os.kill(stopped, signal.SIGCONT)
    reply = console.query("PAUSE", timeout=4)
    at_pause = server.value("SELECT count(*) FROM t")
    os.kill(stopped, signal.SIGCONT)
    if not reply.ok:
        if reply.end == "silent":
            console.read()
        until(lambda: console.query("PAUSE").ok)
        console.must("PAUSE")
        at_pause = server.value("SELECT count(*) FROM t")
    until(lambda: not server.sql("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'INSERT INTO t %'"))
    later = server.value("SELECT count(*) FROM t")
    expect(at_pause == later, f"{at_pause} rows when PAUSE had returned, and {later} later, with no RESUME")


main(case)
