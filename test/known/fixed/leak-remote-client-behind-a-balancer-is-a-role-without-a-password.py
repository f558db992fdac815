"""Where the settings show a balancer, only a host rule lets a client in without a password. A PROXY header without an address is not local."""

import socket
import struct

from rig import HOST, expect, main

V2 = b"\r\n\r\n\0\r\nQUIT\n"
LOOPBACK = b"PROXY TCP4 127.0.0.1 127.0.0.1 1 2\r\n"
NAMELESS = {
    "UNKNOWN": b"PROXY UNKNOWN\r\n",
    "LOCAL": V2 + b"\x20\0\0\0",
    "UDP": V2 + b"\x21\x12\0\x0c" + bytes([192, 0, 2, 1, 192, 0, 2, 2, 0, 1, 0, 2]),
    "Unix": V2 + b"\x21\x31\0\xd8" + b"/a".ljust(108, b"\0") * 2,
}


def admitted(node, header=b""):
    body = struct.pack("!i", 3 << 16) + b"user\0postgres\0\0"
    with socket.create_connection((HOST, node.port), timeout=60) as link:
        link.sendall(header + struct.pack("!i", len(body) + 4) + body)
        return link.makefile("rb").read(9) == b"R\0\0\0\x08\0\0\0\0"


def case(site):
    server = site.postgres()
    listed, rules = ("--proxy-protocol-from", HOST), ("--hba-file", site.write("rules", f"host all all {HOST}/32 trust\n"))
    expect(admitted(site.proxy(server)), "a local client needs a password without a balancer")
    expect(not admitted(site.proxy(server, "--drain-delay", "1s")), "with drain-delay a client got in without a password")
    expect(not admitted(site.proxy(server, *listed), LOOPBACK), "with proxy-protocol-from a client got in without a password")
    node = site.proxy(server, *listed, *rules)
    expect(admitted(node, LOOPBACK), "a trust rule did not admit a local client")
    for name, header in NAMELESS.items():
        expect(not admitted(node, header), f"a {name} header counted as local")


main(case)
