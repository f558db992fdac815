"""A pipelining client that is behind in reading loses the replies to stored rows when its node drains.

Control: the node gets no signal.
"""

import signal
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until

INSERT = "INSERT INTO document (n, body) VALUES ($1, $2) RETURNING *"
AHEAD = 100


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE document (n int, body text)")
    node = site.proxy(server)
    client = node.wire()

    def send(n):
        client.send(Parse(INSERT), Bind(n, "x" * 10_000), Execute(), SYNC)

    for n in range(AHEAD):
        send(n)
    if not until(lambda: server.value("SELECT count(*) FROM document") == str(AHEAD)):
        raise RuntimeError("the first rows were not stored")
    if not CONTROL:
        node.signal(signal.SIGTERM)

    acknowledged = 0
    while acknowledged < AHEAD and (reply := client.read()).ok:  # one more insert for each reply, 20 times a second
        send(AHEAD + acknowledged)
        acknowledged += 1
        time.sleep(0.05)
    expect(acknowledged == AHEAD, f"{AHEAD} rows were stored before the signal; the client got {acknowledged} replies and then: {reply}")


main(case)
