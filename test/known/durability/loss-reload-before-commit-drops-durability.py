"""A reload to synchronous_commit=off that lands just before a flush commits makes that commit lazy, and a crash loses acknowledged rows.

Control: the reload comes before the insert is sent.
"""

import contextlib
import socket
import threading
import time

from rig import CONTROL, HOST, SYNC, Query, expect, main, until


def slow_link(site, server, held, release):
    """Returns a URL. The last Sync of the data that carries the word "precious" is late, as a lost packet would be."""
    port = site.port()
    listener = socket.create_server((HOST, port))

    def copy(source, sink):
        with contextlib.suppress(OSError), sink:
            while data := source.recv(1 << 16):
                if b"precious" in data and data.endswith(SYNC):
                    sink.sendall(data[: -len(SYNC)])
                    held.set()
                    release.wait()
                    data = SYNC
                sink.sendall(data)

    def accept():
        while True:
            near, _ = listener.accept()
            far = socket.create_connection((HOST, server.port))
            for ends in ((near, far), (far, near)):
                threading.Thread(target=copy, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return server.url().replace(f":{server.port}/", f":{port}/")


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    server.sql("CREATE TABLE event (note text)", "ALTER SYSTEM SET synchronous_commit = off")
    held, release = threading.Event(), threading.Event()
    client, admin = site.proxy(slow_link(site, server, held, release)).wire(), server.wire()
    client.must("INSERT INTO event (note) VALUES ('first')")

    def reload():
        admin.must("SELECT pg_reload_conf()")
        if not until(lambda: admin.must("SHOW synchronous_commit") == [("off",)]):
            raise RuntimeError("the reload had no effect")

    if CONTROL:
        reload()
    client.send(Query("INSERT INTO event (note) VALUES ('precious')"))
    if not held.wait(10):
        raise RuntimeError("no Sync followed the row")
    time.sleep(0.3)  # the server runs all that it has
    reload()
    release.set()
    reply = client.read()
    server.stop("immediate")
    stored = server.start().sql("SELECT FROM event WHERE note = 'precious'")
    expect(stored or not reply.ok, f"the client got {reply.tags}, and after a crash its row is gone")


main(case)
