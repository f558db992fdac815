"""A request prepares a name and runs it, and its backend is lost between the Parse and the Bind; nothing has run, but it gets 08006 in place of 08001, and its session ends.

With a synchronous standby, a low commit level makes the node wait there. Control: the statement is unnamed.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

NAME = "" if CONTROL else "put"


def case(site):
    server = site.postgres(synchronous_commit="local", synchronous_standby_names="away")
    server.sql("CREATE TABLE t (v text)")
    link = site.relay(server)
    client = site.proxy(link).wire(synchronous_commit="off")
    client.must("TABLE t")
    sent = []
    link.inspect = lambda direction, data: sent.append(direction == "up" and b"precious" in data) or True
    client.send(Parse("UPDATE t SET v = $1", NAME))
    time.sleep(1)
    link.down.clear()
    client.send(Bind("precious", statement=NAME), Execute(), SYNC)
    time.sleep(0.5)
    link.cut()
    link.down.set()
    reply = client.read()
    expect(any(sent) or reply.code == "08001", f"a request whose Bind was never sent got {reply}")


main(case)
