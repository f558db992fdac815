"""~/.postgresql/root.crl revokes the server's certificate, and begins with a byte order mark. libpq refuses that server, and a node logs in to it.

Control: the file has no such mark.
Found by a model reading the code for certificates.
"""

import os
import subprocess

from rig import CONTROL, HOST, PGBIN, main, same, until


def case(site):
    server = site.postgres()
    own = f"{site.dir}/.postgresql"
    os.mkdir(own)
    key, certificate = f"{server.data}/server.key", f"{server.data}/server.crt"
    site.write("index", "")
    site.write(
        "ca.conf", f"[ca]\ndefault_ca=own\n[own]\ndatabase=index\ncertificate={own}/root.crt\nprivate_key=ca.key\ndefault_md=sha256\ndefault_crl_days=2\n"
    )

    def openssl(*arguments):
        subprocess.run(["openssl", *arguments], cwd=site.dir, check=True, capture_output=True)

    request = ["req", "-x509", "-nodes", "-newkey", "rsa:2048"]
    openssl(*request, "-subj", "/CN=authority", "-keyout", "ca.key", "-out", f"{own}/root.crt")
    signed = ["-CA", f"{own}/root.crt", "-CAkey", "ca.key", "-addext", f"subjectAltName=IP:{HOST}"]
    openssl(*request, "-subj", f"/CN={HOST}", *signed, "-keyout", key, "-out", certificate)
    openssl("ca", "-config", "ca.conf", "-revoke", certificate)
    openssl("ca", "-config", "ca.conf", "-gencrl", "-out", "list")
    with open(f"{site.dir}/list") as plain, open(f"{own}/root.crl", "w", encoding="utf-8" if CONTROL else "utf-8-sig") as file:
        file.write(plain.read())
    os.chown(key, os.stat(server.data).st_uid, -1)
    server.configure(ssl="on")
    server.stop()
    server.start()

    url, home = f"postgres://postgres@{HOST}:{server.port}/postgres?sslmode=verify-full", {"HOME": site.dir}
    direct = subprocess.run([f"{PGBIN}/psql", "-X", url, "-c", "SELECT"], env=home, capture_output=True, text=True, check=False)
    if direct.returncode != 0 and "verify failed" not in direct.stderr:
        raise RuntimeError(direct.stderr)
    node = site.proxy(url, env=home, wait=False)
    until(lambda: node.ready() or "revokes" in node.log(), 60)
    same(direct.returncode == 0, node.ready(), "whether the server is accepted")


main(case)
