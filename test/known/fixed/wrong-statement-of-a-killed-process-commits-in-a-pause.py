"""One of a node's processes is killed while its client's statement runs. PAUSE returns at once, and the statement commits afterwards.

The server notices the lost link only at its next look at the socket, up to a second later. The client has a reset, so no confirmed row
is lost; but a copy or a position that the operator takes after PAUSE lacks a row. A node that is killed and restarted is the same.
A process that drain-timeout cuts stays for that second, but see wrong-row-of-a-drained-process-appears-in-a-pause.

Who meets it: an ordinary fault, but the PAUSE must come within a second of it.
Control: the process is not killed.
"""

import os
import signal

from rig import CONTROL, Query, expect, main, until


def attempt(site, server):
    node, holder = site.proxy(server, "--pause-timeout", "1s"), server.wire()
    older = node.wire()  # keeps the first process able to take over
    node.console("UPGRADE")
    (newer,) = {int(row[-1]) for row in node.console("SHOW VERSION")} - {node.process.pid}
    holder.must("SELECT pg_advisory_lock(1)")
    client = node.wire().send(Query("INSERT INTO ledger SELECT n FROM generate_series(1, 2) n, pg_advisory_xact_lock(1)"))
    if not until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'advisory'")):
        raise RuntimeError("the insert does not wait")
    if not CONTROL:
        os.kill(newer, signal.SIGKILL)
        client.read()
    node.console("PAUSE")
    before = server.value("SELECT count(*) FROM ledger")
    holder.must("SELECT pg_advisory_unlock(1)")
    holder.must("BEGIN; LOCK ledger; COMMIT")  # behind the insert, if that still runs
    after = server.value("SELECT count(*) FROM ledger")
    expect(before == after, f"when PAUSE returned the table had {before} rows, and with no RESUME it now has {after}")
    older.close()
    node.process.kill()


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE ledger (n int)")
    for _ in range(3):  # the server's look may come first
        attempt(site, server)


main(case)
