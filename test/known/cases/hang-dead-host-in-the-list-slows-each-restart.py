"""`upstream` lists a host that does not answer. After a restart of the primary that takes under a second, a held insert waits 5 s or more.



Who meets it: an ordinary fault: a standby's machine is down.
Control: that host refuses connections.
"""

import socket
import time

from rig import CONTROL, HOST, expect, main


def case(site):
    server, port = site.postgres(), site.port()
    server.sql("CREATE TABLE event (n int)")
    if not CONTROL:
        site.defer(socket.create_server((HOST, port)).close)  # it never accepts
    client = site.proxy(f"postgres://postgres@{HOST}:{server.port},{HOST}:{port}/postgres?sslmode=disable").wire()
    client.must("INSERT INTO event VALUES (1)")
    server.stop()
    server.start()
    began = time.monotonic()
    reply = client.query("INSERT INTO event VALUES (2)", timeout=40)
    waited = time.monotonic() - began
    expect(reply.ok and waited < 4, f"{waited:.1f} s after the primary was back, an insert got {reply}")


main(case)
