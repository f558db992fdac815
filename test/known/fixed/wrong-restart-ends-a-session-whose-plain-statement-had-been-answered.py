"""A transaction of one plain INSERT has been rolled back, and the server crashes. After the restart the client's next statement ends its session.

The statement names one table with no code, and is proved to leave nothing. Its backend is lost before the check, so the node tries
to read the definitions again on another one, twice for 2 s. If it gets none in that time it takes the statement for one that may have left
state. The answer is held for those 4 s, and the next request gets 08006 "This statement has not run" and a close, however late it comes.
The campaign met it for dozens of clients after one restart, also of about a second, since backends are then opened gradually.

Who meets it: an ordinary fault (a crash, restart or failover under load). Nothing is lost, and the error is true.
Control: the server is back at once, so the look-up succeeds, and the session goes on.
"""

import threading

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(track_commit_timestamp="on")
    server.sql("CREATE TABLE orders (amount int CHECK (amount > 0))")
    link = site.relay(server)
    node = site.proxy(link)
    client, ended, lost = node.wire(), threading.Event(), threading.Event()

    def inspect(direction, data):
        if direction == "down" and b"ROLLBACK\0" in data:
            ended.set()
        elif direction == "up" and ended.is_set() and not lost.is_set() and b"pg_is_in_recovery" not in data:
            lost.set()
            if not CONTROL:
                server.stop("immediate")
            link.cut()
        return True

    client.must("BEGIN")
    client.query("INSERT INTO orders VALUES (-1)")
    server.await_check()  # a crash ends the clients that have been told anything of the data since the last health check
    link.inspect = inspect
    reply = client.query("ROLLBACK")
    if not lost.is_set() or not reply.ok:
        raise RuntimeError(f"the backend was not lost behind the answer: {reply}")
    if not CONTROL:
        server.start()
    until(node.ready, 30)
    reply = client.query("INSERT INTO orders VALUES (1)")
    expect(reply.ok, f"the node is ready again, and the idle client gets {reply}: {reply.errors[0].get('D') if reply.errors else ''}")


main(case)
