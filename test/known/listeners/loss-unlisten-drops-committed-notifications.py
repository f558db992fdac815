"""A client sends UNLISTEN after another has committed a NOTIFY, and never gets that notification, nor an error.

Control: the client waits for the notification before it sends UNLISTEN.
"""

import threading
import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    link = site.relay(server)
    node = site.proxy(link)
    sender = server.wire()

    def play(endpoint):
        client = endpoint.wire()
        client.must("LISTEN jobs")
        link.down.clear()  # the database's answers take a second, for both kinds of client
        threading.Timer(1, link.down.set).start()
        sender.must("NOTIFY jobs, 'job 1'")
        time.sleep(0.3)
        got = client.read(upto="A").notifications if CONTROL else []
        got += client.query("UNLISTEN jobs").notifications
        link.down.wait()
        return got + client.read(upto="A", timeout=1).notifications

    direct = play(link)
    if direct != [("jobs", "job 1")]:
        raise RuntimeError(f"a direct client got {direct}")
    same(direct, play(node), "notifications")


main(case)
