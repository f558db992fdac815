"""The server's certificate names its host only as the Common Name, or has an RSA-PSS key or a negative serial number; the node does not become ready, where libpq connects.

Control: the certificate has a subject alternative name, an RSA key and a positive serial number.
"""

import os
import subprocess

import psycopg2

from rig import CONTROL, expect, main, until

NAMED = ["-addext", "subjectAltName=DNS:localhost"]
ORDINARY = ["-newkey", "rsa:2048", *NAMED]
KINDS = {
    "only a Common Name": ["-newkey", "rsa:2048"],
    "an RSA-PSS key": ["-newkey", "rsa-pss", *NAMED],
    "a negative serial number": [*ORDINARY, "-set_serial", "-5"],
}


def case(site):
    server, refused = site.postgres(), []
    key, certificate = f"{server.data}/server.key", f"{server.data}/server.crt"
    url = f"postgres://postgres@localhost:{server.port}/postgres?sslmode=verify-full&sslrootcert={certificate}"
    server.configure(ssl="on")
    for kind, options in KINDS.items():
        server.stop()
        request = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=localhost", *(ORDINARY if CONTROL else options)]
        subprocess.run([*request, "-keyout", key, "-out", certificate], check=True, capture_output=True)
        os.chown(key, os.stat(server.data).st_uid, -1)
        server.start()
        psycopg2.connect(url).close()
        node = site.proxy(url, wait=False)
        until(lambda node=node: node.ready() or not node.alive() or "TLS handshake" in node.log(), 30)
        if not until(node.ready, 3):
            refused.append(f"{kind} ({node.log()[-120:]})")
    expect(not refused, f"no node is ready with {'; '.join(refused)}")


main(case)
