"""An operator's KILL meets a statement for which the node is reading definitions. Its client gets 57P01, and not the 57014 of a cancel that it never sent.

Control: the statement is waiting on the server.
Found by a model checking a record of clients under faults.
"""

import threading
import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE invoices (note text)")
    link = site.relay(server)
    node = site.proxy(link)
    client = node.wire()
    held, killed = threading.Event(), threading.Event()
    client.must("BEGIN; SELECT 2")

    def inspect(direction, data):
        if CONTROL or direction == "down":
            return True
        if b"invoices".hex().encode() in data:  # the look-up, which never ends well
            held.set()
            return not killed.wait(60)
        if b"pg_terminate_backend" in data:
            killed.set()
            time.sleep(0.5)  # so that the session is the first to act
        return True

    link.inspect = inspect
    client.send(Query("SELECT pg_sleep(60)" if CONTROL else "INSERT INTO invoices VALUES ('unsent')"))
    assert until(lambda: held.is_set() or server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 60)
    node.console(f"KILL {int.from_bytes(client.key[:4], 'big')}")
    reply = client.read()
    expect(reply.code == "57P01", f"it got {reply}")


main(case)
