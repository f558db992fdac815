"""A client has just read 1 MB when its node, which has a drain-delay, drains. If it ignores FATAL errors, a statement waits 8 s for the close.

Control: it has read 1 KB.
"""

import signal
import socket
import struct
import time

from rig import CONTROL, HOST, expect, main


def case(site):
    node = site.proxy(site.postgres(), "--drain-delay", "1ms", "--hba-file", site.write("rules", "host all all all trust"))
    client = socket.create_connection((HOST, node.port))

    def answered(kind, body):
        replies = b""
        try:
            client.sendall(kind + struct.pack("!i", len(body) + 4) + body)
            while not replies.endswith(b"Z\0\0\0\5I") and (more := client.recv(1 << 20)):
                replies += more
        except ConnectionError:
            return False
        return bool(more)

    assert answered(b"", b"\0\3\0\0user\0postgres\0\0")
    assert answered(b"Q", b"SELECT repeat('x', %d)\0" % (1000 if CONTROL else 1000000))
    node.signal(signal.SIGTERM)
    began = time.monotonic()
    while answered(b"Q", b"SELECT 1\0"):
        pass
    seconds = time.monotonic() - began
    note = f"the close came after {seconds:.1f} s"
    expect(seconds < 3, note)
    return note


main(case)
