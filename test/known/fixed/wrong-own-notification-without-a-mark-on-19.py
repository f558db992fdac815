"""On PostgreSQL 19, a listener tells its own notifications from others' although backends wake late and no mark can be sent.

19 does not wake a listener while another notifier has yet to send it its signal. A relay stands in for that notifier, and has
any server pass for 19. A writer that waits for an absent standby keeps the node from sending its mark.
"""

import contextlib
import struct

from rig import Query, Relay, Wire, expect, main, until

WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


class LateWake(Relay):
    """The backends named in late, "shared" or "leased", hold their notifications back."""

    shared, late = None, ()

    def _copy(self, source, sink, direction):
        with contextlib.suppress(OSError):
            (self._up if direction == "up" else self._down)(source, sink)
        self._break(source, sink)

    def _up(self, source, sink):
        while (data := source.recv(1 << 16)) and self.inspect("up", data):
            if b"pgcarpool listen" in data:
                self.shared = sink
            sink.sendall(data)

    def _down(self, source, sink):
        held, stream = b"", source.makefile("rb")
        while len(head := stream.read(5)) == 5:
            body = stream.read(struct.unpack("!I", head[1:])[0] - 4)
            if body.startswith(b"server_version\0"):
                body = body[:15] + b"19" + body[17:]
            if ("shared" if source is self.shared else "leased") not in self.late:
                held, head = b"", held + head
            elif head[:1] == b"A":
                held += head + body
                continue
            elif body == b"UNLISTEN\0" and source is not self.shared:
                held = b""
            sink.sendall(head + body)


class Listener(Wire):
    heard = ()

    def _note(self, reply, kind, body):
        super()._note(reply, kind, body)
        if kind == "A":
            self.heard += ((body.split(b"\0")[-2].decode(), body[:4] == self.key[:4]),)


def case(site):
    server = site.postgres(synchronous_standby_names="away")
    relay = LateWake(site, server.port)
    node = site.proxy(relay)
    node.sql("SELECT pg_advisory_lock(1)")  # waits until the node has room for pins
    for late in (("leased",), ("shared",), ("leased", "shared")):
        for blocked_at in (b"'200ms'", b"; LISTEN"):  # the mark ahead of the client's transaction, or the one behind it
            run(server, relay, node, late, blocked_at)


def run(server, relay, node, late, blocked_at):
    writer = server.wire()

    def block_the_mark(_, data):
        if blocked_at in data and not server.sql("SELECT 1 " + WAITING):
            writer.send(Query("CREATE TABLE jobs (); DROP TABLE jobs; NOTIFY jobs"))
            until(lambda: server.sql("SELECT 1 " + WAITING))
        elif b"'own'" in data:
            relay.late = late
        elif b"'woken'" in data:
            relay.late = ()
        return True

    client = Listener(node.port, user="postgres", database="postgres")
    client.must("LISTEN news")
    ahead = blocked_at == b"'200ms'"
    relay.inspect, relay.late = block_the_mark, late if ahead else ()
    node.sql("NOTIFY news, 'other'")
    client.must("SELECT 'woken'" if ahead else "NOTIFY news, 'own'")
    relay.late = ()
    client.must("SELECT 1")
    want = (("other", False),) + (() if ahead else (("own", True),))
    expect(client.heard == want, f"with {late} late, the client got {client.heard} and not {want}")

    relay.inspect = lambda *_: True
    if server.sql("SELECT pg_cancel_backend(pid) " + WAITING):
        writer.read()
    client.must("SELECT 1")
    expect(until(lambda: not node.console("SHOW PINS")), "the listener stays pinned although a mark can be sent")
    client.close()


main(case)
