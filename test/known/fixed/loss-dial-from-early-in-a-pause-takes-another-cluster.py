"""A listed host of another cluster takes writes beside the primary. That is restarted in a PAUSE, and the node moves to the other cluster.

One of its logins had begun while PAUSE was still waiting, and so before it had looked for such hosts.

Who meets it: a slow login, with a stranger on the list.
Control: that login is not held up.
"""

import threading

from rig import CONTROL, HOST, Query, expect, main, until


def case(site):
    primary, stranger = site.postgres(), site.postgres()
    stranger.stop()
    link, held, stopped = site.relay(primary), threading.Event(), threading.Event()
    url = f"postgres://postgres@{HOST}:{link.port},{HOST}:{stranger.port}/postgres?sslmode=disable"
    node = site.proxy(url, "--connect-timeout", "1m", "--pause-timeout", "0", use=link)
    client, console = node.wire(), node.wire(database="pgcarpool")
    console.must("PAUSE; RESUME")  # a first pause needs the health checks
    client.must("BEGIN; SELECT now()")
    console.send(Query("PAUSE"))
    assert until(lambda: "paused" in node.get("/readyz")[1], 60)

    def hold_a_login(_, data):
        if b"user\0postgres\0" in data and not held.is_set():
            held.set()
            return CONTROL or stopped.wait()
        return True

    link.inspect = hold_a_login
    assert held.wait(60)
    stranger.start()
    client.must("COMMIT")
    assert console.read().ok
    primary.stop()
    stopped.set()
    assert until(lambda: "cannot reach" in node.log() or "generation=2" in node.log(), 60)
    expect("generation=2" not in node.log(), "the node has moved to the other cluster")


main(case)
