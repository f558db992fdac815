"""After a break in the network, LISTEN fails with 08006 while every other statement goes on another backend.

The server has given up the node's idle backends while packets were lost, and the node learns that only when it next writes to one.
A session then takes another backend. The shared listener does not, so its client gets 08006 "cannot listen" from a node that is ready.
That code also says that the session ends, which it does not. A listener that connects again just after such a break is the likeliest to meet it.

Who meets it: an ordinary fault: a partition, or a firewall that forgets idle connections. The relay resets each old link at its next use.
Control: the client sends a SELECT in place of the LISTEN, on the same dead backends.
"""

import threading
import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    link = site.relay(server)
    node = site.proxy(link)
    old, forgotten = set(), threading.Event()

    def inspect(direction, data):  # each link has a thread of its own for each direction
        if not forgotten.is_set() and b"user\0app\0" in data:
            old.add(threading.current_thread())
        return not (forgotten.is_set() and threading.current_thread() in old)

    link.inspect = inspect
    client = node.wire(user="app")
    client.must("SELECT 2")
    time.sleep(1)  # the length of the break
    forgotten.set()
    reply = client.query("SELECT 2" if CONTROL else "LISTEN jobs")
    expect(reply.ok, f"the node is {'ready' if node.ready() else 'not ready'}, and the client gets {reply}")


main(case)
