"""tls-client-ca has the old and the new authority, and was saved on Windows with a byte order mark. The node drops the first in silence, and its clients get
"unknown ca". PostgreSQL reads the same file whole. Neither the log nor check has a word about the file.

With one authority in such a file, the node does not start: "it has no certificate in PEM form", which is not the cause.

Control: the file has no such mark.
Found by a model trying public bug reports.
"""

import os
import shutil
import subprocess

import psycopg

from rig import CONTROL, HOST, main, same


def certificate(site, name, subject, signer=None):
    """Makes NAME.crt and NAME.key, and returns the first."""
    signed = ["-CA", f"{signer}.crt", "-CAkey", f"{signer}.key", "-addext", "basicConstraints=CA:FALSE"] if signer else ["-addext", "basicConstraints=CA:TRUE"]
    request = ["req", "-config", site.write("empty", ""), "-x509", "-nodes", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-subj", subject, *signed]
    subprocess.run(["openssl", *request, "-keyout", f"{name}.key", "-out", f"{name}.crt"], cwd=site.dir, check=True, capture_output=True)
    with open(f"{site.dir}/{name}.crt") as file:
        return file.read()


def start(site, authorities, *flags):
    """Returns a server and a node with the same authorities and the same rule. The server trusts the node, which comes without TLS."""
    rule = "hostssl all all all cert\n"
    server = site.postgres(hba=rule + "hostnossl all all all trust\n")
    certificate(site, "server", "/CN=db")
    for name in ("server.key", "server.crt"):
        os.chown(shutil.copy(f"{site.dir}/{name}", server.data), os.stat(server.data).st_uid, -1)
    server.configure(ssl="on", ssl_ca_file=authorities)
    server.stop()
    server.start()
    tls = ["--tls-cert", f"{site.dir}/server.crt", "--tls-key", f"{site.dir}/server.key", "--tls-client-ca", authorities]
    return server, site.proxy(server, *tls, "--hba-file", site.write("rules", rule), *flags)


def admits(site, end, role, name, database="postgres"):
    files = {"sslcert": f"{site.dir}/{name}.crt", "sslkey": f"{site.dir}/{name}.key", "sslrootcert": f"{site.dir}/none"}
    try:
        psycopg.connect(host=HOST, port=end.port, user=role, dbname=database, sslmode="require", connect_timeout=20, **files).close()
        return True
    except psycopg.OperationalError:
        return False


def case(site):
    text = certificate(site, "old", "/CN=old authority") + certificate(site, "new", "/CN=new authority")
    with open(f"{site.dir}/clients.crt", "w", encoding="utf-8" if CONTROL else "utf-8-sig", newline="\r\n") as file:
        file.write(text)
    for signer in ("old", "new"):
        certificate(site, f"by-{signer}", "/CN=batch", signer)
    try:
        server, node = start(site, f"{site.dir}/clients.crt")
    except RuntimeError as error:
        if CONTROL or "did not become ready" not in str(error) or "tls-client-ca" not in str(error):
            raise
        return "the node refuses the file"
    server.sql("CREATE ROLE batch LOGIN")
    signers = lambda end: [signer for signer in ("old", "new") if admits(site, end, "batch", f"by-{signer}")]
    same(signers(server), signers(node), "the authorities whose clients get in")


main(case)
