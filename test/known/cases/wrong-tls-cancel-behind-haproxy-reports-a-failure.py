"""A libpq 17+ client with TLS cancels through the shipped HAProxy example; PQcancelBlocking often reports "server closed the connection unexpectedly".

Control: the client connects to the node itself. The test needs root, for a network namespace of its own.
"""

import ctypes
import os
import re
import subprocess
import sys
import time

from rig import CONTROL, HOST, PGBIN, PROJECT, Skip, expect, main

LIBPQ = f"{PGBIN}/../lib/libpq.so.5"


def shipped(name):
    with open(f"{PROJECT}/packaging/{name}") as file:
        return file.read()


def case(site):
    if not os.path.exists(LIBPQ) or not hasattr(ctypes.CDLL(LIBPQ), "PQcancelCreate"):
        raise Skip("no libpq of 17 or later beside the server")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cert, key = f"{site.dir}/cert", f"{site.dir}/key"
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=x", "-out", cert, "-keyout", key], check=True, capture_output=True
    )
    node, port = site.proxy(site.postgres(), "--tls-cert", cert, "--tls-key", key), site.port()
    config = shipped("haproxy.cfg").replace("bind :5432", f"bind {HOST}:{port}").replace("maxconn 9000", "maxconn 100")
    config = re.sub(r"    server node[23].*\n", "", config).replace("node1.example.com:6432 port 9432", f"{HOST}:{node.port} port {node.http}")
    site.spawn(["haproxy", "-db", "-f", site.write("haproxy.cfg", config)], stderr=subprocess.DEVNULL)
    subprocess.run(["nft", "-f", site.write("haproxy.nft", shipped("haproxy.nft").replace("5432", str(port)))], check=True)
    time.sleep(1)
    pq, pointer = ctypes.CDLL(LIBPQ), ctypes.c_void_p
    pq.PQconnectdb.restype = pq.PQcancelCreate.restype = pointer
    pq.PQcancelErrorMessage.restype = ctypes.c_char_p
    client, failures, slowest = pointer(pq.PQconnectdb(f"host={HOST} port={node.port if CONTROL else port} user=postgres sslmode=require".encode())), [], 0
    for _ in range(40):
        pq.PQsendQuery(client, b"SELECT pg_sleep(3)")
        time.sleep(0.1)
        began, cancel = time.monotonic(), pointer(pq.PQcancelCreate(client))
        if not pq.PQcancelBlocking(cancel):
            failures.append(pq.PQcancelErrorMessage(cancel))
        pq.PQcancelFinish(cancel)
        while pq.PQgetResult(client):
            pass
        slowest = max(slowest, time.monotonic() - began)
    expect(not failures, f"{len(failures)} of 40 cancels report a failure (the slowest statement ended after {slowest:.1f} s): {failures[:1]}")


if not os.environ.get("OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "-n", *sys.orig_argv], {**os.environ, "OWN_NETWORK": "1"})
main(case)
