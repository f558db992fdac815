"""A node's last packets are lost, and it is killed. Its backend is idle meanwhile, so the next node's PAUSE returns.
Then the loss ends, the dead process's kernel sends them again, and a row is stored.
PAUSE may fail while that backend lasts, if it names it.

Control: the packets have no commit.
"""

import ctypes
import socket
import struct

from rig import CONTROL, Query, expect, main, until

ATTACH_FILTER, DETACH_FILTER = 26, 27
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # a program of one instruction: keep 0 bytes


def unacknowledged(port):
    with open("/proc/net/tcp") as table:
        return any(row[1].endswith(f":{port:04X}") and not row[4].startswith("00000000") for row in map(str.split, table))


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)")
    link = site.relay(server)
    node = site.proxy(link)
    client = node.wire()
    client.must("BEGIN; INSERT INTO t VALUES (1)")
    [[pid, port]] = server.sql("SELECT pid, client_port FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND backend_type = 'client backend'")
    near = link.near(int(port))
    near.setsockopt(socket.SOL_SOCKET, ATTACH_FILTER, struct.pack("HL", 1, ctypes.addressof(DROP_ALL)))
    client.send(Query("ROLLBACK" if CONTROL else "COMMIT"))
    assert until(lambda: unacknowledged(near.getpeername()[1]), 60)
    node.process.kill(), node.process.wait()
    console = site.proxy(server, "--pause-timeout", "1s").wire(database="pgcarpool")
    paused = console.query("PAUSE", timeout=60)
    near.setsockopt(socket.SOL_SOCKET, DETACH_FILTER, 0)
    near.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)  # as the server's own socket has it
    near.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    assert until(lambda: not server.sql(f"SELECT FROM pg_stat_activity WHERE pid = {pid}"), 120)
    expect(not server.sql("TABLE t"), f"PAUSE gave {paused}, and then a row was stored")
    expect(paused.ok or paused.code == "55000" and pid in paused.errors[0]["H"], f"PAUSE gave {paused}")
    expect(until(lambda: console.query("PAUSE", timeout=60).ok, 60), "PAUSE still fails after the backend has ended")


main(case)
