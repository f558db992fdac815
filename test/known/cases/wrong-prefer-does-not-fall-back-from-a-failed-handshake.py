"""Under `sslmode=prefer`, a TLS handshake with the server fails, as for a certificate that is signed with SHA-224; the node stays unready, where libpq would go on without TLS.

Control: it is signed with SHA-256.
"""

import os
import subprocess

from rig import CONTROL, HOST, expect, main, until


def case(site):
    server = site.postgres()
    key, certificate = f"{server.data}/server.key", f"{server.data}/server.crt"
    request = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost", "-sha256" if CONTROL else "-sha224"]
    subprocess.run([*request, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    os.chown(key, os.stat(server.data).st_uid, -1)
    server.configure(ssl="on")
    server.stop()
    node = site.proxy(f"postgres://postgres@{HOST}:{server.start().port}/postgres?sslmode=prefer", wait=False)
    until(lambda: node.ready() or "TLS handshake" in node.log(), 30)
    expect(until(node.ready, 5), f"the node is not ready: {node.log()[-150:]}")


main(case)
