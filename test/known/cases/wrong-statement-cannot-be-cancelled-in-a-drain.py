"""Once a draining node has closed its listener, its clients cannot cancel their statements. One that was given up goes on, and commits or ends as uncertain.

A server in a smart shutdown still takes cancel requests, and so does an older process after FINISH UPGRADE.
A statement that is stuck behind a lock thus lasts until drain-timeout, gets 08007, and makes the exit status 1.

Who meets it: an ordinary operation: any rolling restart, with a driver whose timeouts cancel its statements.
Control: the node does not drain.
"""

import contextlib
import signal
import socket

from rig import CONTROL, HOST, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE account AS SELECT 100 AS balance")
    node, holder = site.proxy(server), server.wire()
    holder.must("BEGIN; LOCK account")
    client = node.wire().send(Query("UPDATE account SET balance = 0"))
    if not until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'relation' AND query LIKE 'UPDATE%'")):
        raise RuntimeError("the statement does not wait")

    def closed():
        with socket.socket() as probe:
            return probe.connect_ex((HOST, node.port)) != 0

    if not CONTROL:
        node.signal(signal.SIGTERM)
        until(closed, 3)
    with contextlib.suppress(ConnectionRefusedError):
        client.cancel()
    if (reply := client.read(timeout=3)).end == "silent":
        holder.must("COMMIT")
        reply = client.read()
    expect(reply.code == "57014", f"the statement was cancelled while it waited for a lock, and later got {reply}")


main(case)
