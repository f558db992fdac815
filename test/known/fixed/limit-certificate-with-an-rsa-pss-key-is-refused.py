"""A node takes a certificate that has only a Common Name, or a negative serial number, as libpq does. `check` reports an RSA-PSS key, which Go cannot use."""

import os
import subprocess

import psycopg2

from rig import HOST, PGCARPOOL, expect, main

NAMED = ["-addext", "subjectAltName=DNS:localhost"]
KINDS = {  # openssl's options, and whether a node must connect
    "only a Common Name": (["-newkey", "rsa:2048"], True),
    "a negative serial number": (["-newkey", "rsa:2048", *NAMED, "-set_serial", "-5"], True),
    "an RSA-PSS key": (["-newkey", "rsa-pss", *NAMED], False),
}


def case(site):
    server = site.postgres()
    key, certificate = f"{server.data}/server.key", f"{server.data}/server.crt"
    url = f"postgres://postgres@localhost:{server.port}/postgres?sslmode=verify-full&sslrootcert={certificate}"
    server.configure(ssl="on")
    for kind, (options, taken) in KINDS.items():
        server.stop()
        request = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=localhost", *options]
        subprocess.run([*request, "-keyout", key, "-out", certificate], check=True, capture_output=True)
        os.chown(key, os.stat(server.data).st_uid, -1)
        server.start()
        psycopg2.connect(url).close()
        addresses = ["--listen", f"{HOST}:{site.port()}", "--http", f"{HOST}:{site.port()}"]
        check = subprocess.run([PGCARPOOL, "check", "--upstream", url, *addresses], capture_output=True, text=True, check=False)
        expect(check.returncode == 0 or (not taken and "TLS handshake" in check.stdout), f"with {kind}, check says {check.stdout}")


main(case)
