"""A listener knows its own notification by its process ID, although a cancel comes just behind the commit.

A relay keeps the shared backend's copy back until the node has taken the cancel.
"""

import contextlib
import threading

from rig import Query, Relay, Wire, main, same


class SlowSharedBackend(Relay):
    def __init__(self, *arguments):
        self.shared, self.committed, self.asked, self.released = None, False, threading.Event(), threading.Event()
        super().__init__(*arguments)

    def _copy(self, source, sink, _):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b"pgcarpool listen" in data and not self.shared:
                    self.shared = sink
                elif b"NOTIFY news" in data:
                    self.committed = True
                elif self.committed and sink is self.shared:
                    self.asked.set()
                elif self.committed and source is self.shared:
                    self.released.wait()
                sink.sendall(data)
        self._break(source, sink)


class Listener(Wire):
    own = ()

    def _note(self, reply, kind, body):
        super()._note(reply, kind, body)
        if kind == "A":
            self.own += (body[:4] == self.key[:4],)


def case(site):
    relay = SlowSharedBackend(site, site.postgres().port)
    client = Listener(site.proxy(relay).port, user="postgres", database="postgres")
    client.must("LISTEN news")
    client.send(Query("NOTIFY news"))
    assert relay.asked.wait(30), "the node asked the shared backend nothing"
    client.cancel()
    reply = client.read(timeout=0.5)  # time for a node that stops waiting to give its backend up
    relay.released.set()
    if reply.end == "silent":
        client.read()
    client.must("SELECT 1")
    same((True,), client.own, "whether the notification has the client's own process ID")


main(case)
