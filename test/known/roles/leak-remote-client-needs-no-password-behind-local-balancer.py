"""Behind a balancer on the node's host, a remote client logs in as any role with no password, if the database trusts the node's address.

Control: the remote client connects to the node itself.
"""

import os
import socket
import struct
import subprocess
import sys

import rig
from rig import CONTROL, main, same

REMOTE = "192.0.2.7"  # exists only in the case's own network namespace


def admitted(port):
    """Logs in from the remote address, and returns whether no password was asked for."""
    with socket.create_connection((rig.HOST, port), timeout=20, source_address=(REMOTE, 0)) as link, link.makefile("rb") as replies:
        startup = b"user\0dba\0database\0postgres\0\0"
        link.sendall(struct.pack("!ii", len(startup) + 8, 3 << 16) + startup)
        return replies.read(9) == rig.message("R", bytes(4))


def case(site):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", f"{REMOTE}/32", "dev", "lo"], check=True)
    server = site.postgres(hba="host all all 127.0.0.1/32 trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE dba LOGIN SUPERUSER PASSWORD 'secret'")
    node = site.proxy(server)
    entrance = node if CONTROL else site.relay(node)
    if direct := admitted(server.port):
        raise RuntimeError("the database trusts the remote address")
    same(direct, admitted(entrance.port), "admitted as a superuser with no password")


if sys.argv[1:] != ["inside"]:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])
main(case)
