"""A crash right behind a client's plain transaction still ends its session, if it sends its next statement before the server is back, as a busy one does.

Any other client's statement waits and succeeds. The fix of wrong-restart-ends-a-session-whose-plain-statement-had-been-answered serves only a
client that is silent for the whole outage. The released program has it too.

Who meets it: an ordinary crash or failover under load.
Control: the server crashes a moment later, when the client has no backend.
"""

import threading

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(track_commit_timestamp="on")
    server.sql("CREATE TABLE orders (amount int CHECK (amount > 0))")
    link = site.relay(server)
    node = site.proxy(link)
    client, ended, lost = node.wire(timeout=45), threading.Event(), threading.Event()

    def crash():
        lost.set()
        server.stop("immediate")
        link.cut()

    def inspect(direction, data):
        if direction == "down" and b"ROLLBACK\0" in data:
            ended.set()
        elif direction == "up" and ended.is_set() and not lost.is_set() and b"pg_is_in_recovery" not in data and not CONTROL:
            crash()
        return True

    client.must("BEGIN")
    client.query("INSERT INTO orders VALUES (-1)")
    server.await_check()  # a crash ends the clients that have been told anything of the data since the last health check
    link.inspect = inspect
    client.must("ROLLBACK")
    if CONTROL:
        crash()
    until(lambda: not node.ready())
    restart = threading.Timer(1, server.start)
    restart.start()
    reply = client.query("SELECT * FROM orders")
    restart.join()
    until(node.ready)
    expect(reply.ok, f"a statement in the outage got {reply}, and the next one {client.query('SELECT 2')}")


main(case)
