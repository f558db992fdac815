"""A client cancels a batch while the node is between two of its own round trips. The cancel is lost: the rest runs, waits for its lock, and commits.

Directly the whole batch is in the server's buffer, so it is at the lock within a millisecond and any later cancel works. A node parses each prepared read again and waits for its
description before it sends the next message, and the server ignores a cancel that comes while it is idle. The node has noted the cancel, but does not look again.
So a cancel is lost for one round trip for each such read, also behind pgJDBC's BEGIN. With 10 ms between node and server and ten reads, 8 of 16 cancels sent 5 to 125 ms
after the batch were lost, and none directly over the same link. Here the link holds its replies until the cancel has arrived.

Who meets it: plain use: a pgx batch whose context ends, or pgJDBC's cancel(), the more often the farther away the server is.
Control: the batch has no read ahead of its update.
"""

import threading

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same, until

WAITING = (
    "SELECT FROM pg_stat_activity WHERE application_name = 'batch' AND state = 'active' AND query LIKE '%account%' AND wait_event_type IN ('Lock', 'Client')"
)


def cancelled_batch(server, link, endpoint):
    client, holder = endpoint.wire(application_name="batch"), server.wire()
    client.send(Parse("SELECT n FROM account", "read"), Parse("UPDATE account SET n = n + 1", "write"), SYNC).read()
    client.must("SELECT n FROM account; UPDATE account SET n = 0")
    holder.must("BEGIN; SELECT FROM account FOR UPDATE")
    sent = threading.Event()

    def hold_replies(direction, data):
        if direction == "up" and not sent.is_set() and any(text in data for text in (b"write\0", b"n FROM account", b"n = n + 1")):
            link.down.clear()
            sent.set()
        return True

    client.must("BEGIN; SELECT 2")
    link.inspect = hold_replies
    read = b"" if CONTROL else Bind(statement="read") + Execute()
    client.send(read, Bind(statement="write"), Execute(), Parse("COMMIT"), Bind(), Execute(), SYNC)
    if not sent.wait(15) or not until(lambda: server.sql(WAITING)):
        raise RuntimeError("the batch did not reach the server")
    client.cancel()
    link.down.set()
    until(lambda: server.sql(WAITING + " AND wait_event_type = 'Lock'"), 1)
    holder.must("ROLLBACK")
    code = client.read().code
    client.must("ROLLBACK")
    return code, server.value("SELECT n FROM account")


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE account (n int)", "INSERT INTO account VALUES (0)")
    link = site.relay(server)
    same(cancelled_batch(server, link, link), cancelled_batch(server, link, site.proxy(link)), "the error and the balance")


main(case)
