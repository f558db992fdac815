"""On PostgreSQL 19, a listener's own notification has a backend's process ID if that backend wakes late and no mark can be sent.

19 does not wake a backend for its own commit while another notifier has yet to send its signal. A relay stands in for that
notifier, and has any server pass for 19. A writer that waits for an absent standby then keeps the node from sending its mark.
Control: there is no such writer.
"""

import contextlib
import re

from rig import CONTROL, Query, Relay, Wire, expect, main, until


class LateWake(Relay):
    """Any backend but the shared one sends the notification only with the mark."""

    shared = None

    def _copy(self, source, sink, direction):
        held = b""
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and self.inspect(direction, data):
                if direction == "up" and b"pgcarpool listen" in data:
                    self.shared = sink
                elif direction == "down":
                    data = re.sub(rb"(?<=server_version\0)\d\d", b"19", data)
                    if source is not self.shared and (own := re.search(rb"(?s)A\0\0\0\x11....news\0own\0", data)):
                        held, data = own[0], data.replace(own[0], b"")
                    elif b"NOTIFY\0" in data:
                        held, data = b"", held + data
                sink.sendall(data)
        self._break(source, sink)


class Listener(Wire):
    sender = None

    def _note(self, reply, kind, body):
        super()._note(reply, kind, body)
        if kind == "A":
            self.sender = body[:4]


def case(site):
    server = site.postgres(synchronous_standby_names="away")
    relay, writer = LateWake(site, server.port), server.wire()

    def block_the_mark(direction, data):
        if direction == "up" and b"'200ms'; LISTEN" in data and not CONTROL:
            relay.inspect = lambda *_: True
            writer.send(Query("CREATE TABLE jobs (); NOTIFY jobs"))
            until(lambda: server.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
        return True

    client = Listener(site.proxy(relay).port, user="postgres", database="postgres")
    client.must("LISTEN news")
    relay.inspect = block_the_mark
    client.must("NOTIFY news, 'own'")
    assert client.sender or client.read("A").notifications
    expect(client.sender == client.key[:4], "a client's own notification has another process ID than its login gave it")


main(case)
