"""Through the shipped HAProxy example, a cancel request that follows an SSLRequest ends in a reset, of which a postgres.js 3 application dies.

It needs root, and runs in a network namespace of its own. Control: no SSLRequest.
"""

import os
import pathlib
import re
import socket
import struct
import subprocess
import sys

from rig import CONTROL, HOST, PROJECT, expect, main, until


def case(site):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    node, port = site.proxy(site.postgres()), site.port()
    shipped = pathlib.Path(PROJECT, "packaging")
    config = (shipped / "haproxy.cfg").read_text().replace("bind :5432", f"bind {HOST}:{port}").replace("maxconn 9000", "maxconn 100")
    config = re.sub(r"    server node[23].*\n", "", config).replace("node1.example.com:6432 port 9432", f"{HOST}:{node.port} port {node.http}")
    site.spawn(["haproxy", "-db", "-f", site.write("haproxy.cfg", config)], stderr=subprocess.DEVNULL)
    rules = (shipped / "haproxy.nft").read_text().replace("5432", str(port))
    subprocess.run(["nft", "-f", site.write("haproxy.nft", rules)], check=True)
    client, link = node.wire(), socket.socket()
    until(lambda: link.connect_ex((HOST, port)) == 0)
    link.settimeout(30)
    if not CONTROL:
        link.sendall(struct.pack("!ii", 8, 80877103))
        link.recv(1)
    link.sendall(struct.pack("!ii", len(client.key) + 8, 80877102) + client.key)
    try:
        link.recv(1)
    except ConnectionResetError:
        expect(False, "the cancel request's connection was reset")


if not os.environ.get("OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "-n", *sys.orig_argv], {**os.environ, "OWN_NETWORK": "1"})
main(case)
