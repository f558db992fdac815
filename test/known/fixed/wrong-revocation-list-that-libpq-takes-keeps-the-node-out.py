"""~/.postgresql/root.crl revokes nothing, and libpq connects. A node never does, if the list has an issuing distribution point, which
RFC 5280 makes critical, or if the file is in DER or empty, which libpq ignores.

Who meets it: an operator with such a list, at the upgrade.
Control: the list is in PEM, and has no such extension.
"""

import os
import subprocess

from rig import CONTROL, HOST, PGBIN, expect, main, until


def case(site):
    server = site.postgres()
    own, point = f"{site.dir}/.postgresql", "URI:http://ca.example/root.crl"  # which nothing fetches
    os.mkdir(own)
    key, certificate, crl = f"{server.data}/server.key", f"{server.data}/server.crt", f"{own}/root.crl"
    site.write("index", "")
    site.write("number", "01\n")
    site.write(
        "ca.conf",
        f"[ca]\ndefault_ca=own\n[own]\ndatabase=index\ncrlnumber=number\ncertificate={own}/root.crt\nprivate_key=ca.key\ndefault_md=sha256\ndefault_crl_days=2\n"
        f"[scoped]\nissuingDistributionPoint=critical,@point\n[point]\nfullname={point}\n",
    )

    def openssl(*arguments):
        subprocess.run(["openssl", *arguments], cwd=site.dir, check=True, capture_output=True)

    request = ["req", "-x509", "-nodes", "-newkey", "rsa:2048"]
    openssl(*request, "-subj", "/CN=authority", "-keyout", "ca.key", "-out", f"{own}/root.crt")
    signed = ["-CA", f"{own}/root.crt", "-CAkey", "ca.key", "-addext", f"subjectAltName=IP:{HOST}", "-addext", f"crlDistributionPoints={point}"]
    openssl(*request, "-subj", f"/CN={HOST}", *signed, "-keyout", key, "-out", certificate)
    openssl("ca", "-config", "ca.conf", "-gencrl", "-out", "plain.crl")
    os.chown(key, os.stat(server.data).st_uid, -1)
    server.configure(ssl="on")
    server.stop()
    server.start()

    lists = {
        "distribution point": lambda: openssl("ca", "-config", "ca.conf", "-gencrl", "-crlexts", "scoped", "-out", crl),
        "DER": lambda: openssl("crl", "-in", "plain.crl", "-outform", "DER", "-out", crl),
        "empty": lambda: site.write(".postgresql/root.crl", ""),
    }
    url, home, refused = f"postgres://postgres@{HOST}:{server.port}/postgres?sslmode=verify-full", {"HOME": site.dir}, []
    for name, write in [("plain", lambda: openssl("crl", "-in", "plain.crl", "-out", crl))] if CONTROL else lists.items():
        write()
        if subprocess.run([f"{PGBIN}/psql", "-X", url, "-c", "SELECT"], env=home, capture_output=True, check=False).returncode:
            continue  # this libpq refuses it too
        node = site.proxy(url, env=home, wait=False)
        until(lambda node=node: node.ready() or not node.alive() or "root.crl" in node.log(), 10)
        refused += [] if node.ready() else [name]
    expect(not refused, f"libpq connects, and the node does not: {refused}")


main(case)
