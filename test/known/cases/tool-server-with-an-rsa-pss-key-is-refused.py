"""A server's certificate has an RSA-PSS key. libpq connects, and a node cannot, since Go's TLS lacks such keys.

Who meets it: whoever makes such a key on purpose.
Control: a plain RSA key.
"""

import os
import subprocess

import psycopg2

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    key, certificate = f"{server.data}/server.key", f"{server.data}/server.crt"
    url = f"postgres://postgres@localhost:{server.port}/postgres?sslmode=require"
    server.configure(ssl="on")
    server.stop()
    request = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=localhost", "-newkey", "rsa" if CONTROL else "rsa-pss"]
    subprocess.run([*request, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    os.chown(key, os.stat(server.data).st_uid, -1)
    server.start()
    psycopg2.connect(url).close()
    node = site.proxy(url, wait=False)
    assert until(lambda: node.ready() or "TLS handshake" in node.log(), 60)
    expect(node.ready(), f"/readyz is {node.get('/readyz')}")


main(case)
