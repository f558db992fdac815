"""One process of a standby is killed, as by the kernel when memory is short. A connected reader then misses rows that it has read.

The standby recovers from its last restartpoint, and takes logins as soon as it is consistent, which is long before it
has replayed all that it had shown. A direct client is disconnected. Through a node the client stays, and the same
connection counts one row, then none, and some seconds later one again.

Who meets it: an ordinary fault. The window is the time to replay the log since the standby last wrote a page.
Control: the whole standby is stopped in immediate mode and started, which loses as much. The client is then disconnected.
"""

import os
import signal

from rig import CONTROL, expect, main, until

COUNT = "SELECT count(*) FROM ledger"


def case(site):
    primary = site.postgres(shared_buffers="384MB", max_wal_size="4GB", autovacuum="off")
    primary.sql("CREATE TABLE ledger (entry int)", "CREATE TABLE traffic (n int)")
    standby = primary.backup(standby=True).start()
    reader = site.proxy(standby, "--standby").wire()
    primary.sql("INSERT INTO traffic SELECT generate_series(1, 4000000)", "INSERT INTO ledger VALUES (1)", timeout=60)
    if not until(lambda: reader.must(COUNT) == [("1",)], 30):
        raise RuntimeError("the standby has not caught up")

    if CONTROL:
        standby.stop("immediate")
        standby.start()
    else:
        report = standby.wire()
        os.kill(int(report.must("SELECT pg_backend_pid()")[0][0]), signal.SIGKILL)
        if not until(lambda: "reinitializing" in standby.log()):
            raise RuntimeError("the standby has not crashed")

    reply = reader.query(COUNT)
    while reply.errors and reply.end == "I":
        reply = reader.query(COUNT)
    expect(reply.rows != [("0",)], "one connection counted a row, and after that none")
    return f"the reader got {reply}"


main(case)
