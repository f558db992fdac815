"""Before PostgreSQL 17, a node that is stopped with an insert half sent keeps its key locked. A direct client's insert of that key waits until the node resumes or dies.

Who meets it: a fault: a process that is frozen while its kernel still answers.
Control: the whole insert has reached the server when the node is stopped.
"""

import contextlib
import signal
import socket
import threading

from rig import CONTROL, HOST, Query, Skip, expect, main, until

KEY = "contested-key"
INSERT = f"INSERT INTO account (name) VALUES ('{KEY}') ON CONFLICT DO NOTHING"


def slow_link(site, server, reached):
    """Returns the URL of a link on which the last byte of the write that carries KEY is never delivered."""
    port = site.port()
    listener = socket.create_server((HOST, port))

    def copy(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if KEY.encode() in data:
                    sink.sendall(data if CONTROL else data[:-1])
                    reached.set()
                    threading.Event().wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection((HOST, server.port))
            for ends in ((near, far), (far, near)):
                threading.Thread(target=copy, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return server.url().replace(f":{server.port}/", f":{port}/")


def case(site):
    if site.version >= 17:
        raise Skip("transaction_timeout ends such a flush")
    server, reached = site.postgres(), threading.Event()
    server.sql("CREATE TABLE account (name text PRIMARY KEY)")
    paused = site.proxy(slow_link(site, server, reached))
    client = paused.wire()
    client.must(INSERT.replace(KEY, "first"))
    client.send(Query(INSERT))
    if not reached.wait(15):
        raise RuntimeError("the insert was not seen on the link")
    paused.signal(signal.SIGSTOP)
    if not CONTROL and not until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND wait_event = 'ClientRead'")):
        raise RuntimeError("the flush does not hold its key")

    reply = server.wire().query(INSERT, timeout=15)
    expect(reply.ok, f"15 s after the pause, a direct insert of that key has got: {reply}")


main(case)
