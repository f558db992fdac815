"""The node's packets to a balancer are lost, so that keeps resending a notice. A statement then waits for nearly three times session-silence.

Control: the balancer has nothing to send.
Found by a model looking into a test that failed by chance.
"""

import ctypes
import socket
import struct

from rig import CONTROL, expect, main, message

ATTACH_FILTER = 26
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # a program of one instruction: keep 0 bytes


def case(site):
    server = site.postgres()
    link = site.relay(server)
    client = site.proxy(link, "--session-silence", "14s").wire()
    client.must("BEGIN; CREATE TABLE t ()")
    near = link.near(int(server.value("SELECT client_port FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND backend_type = 'client backend'")))
    near.setsockopt(socket.SOL_SOCKET, ATTACH_FILTER, struct.pack("HL", 1, ctypes.addressof(DROP_ALL)))
    if not CONTROL:
        near.sendall(message("N", b"SNOTICE\0C00000\0Mon its way\0\0"))
    reply = client.query("SELECT 1", timeout=32)
    expect(reply.end != "silent", "with a session-silence of 14 s, a statement has no answer after 32 s")
    return f"{reply}"


main(case)
