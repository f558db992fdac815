"""Server and node have the same file of authorities and the same cert rule. The node admits two clients that the server refuses: one whose certificate's
key usage forbids signing, and one whose chain ends at an intermediate that is in the file without its root.

Control: the key may sign, and the file has the root too.
Found by a model trying suspected losses.
"""

import os
import shutil
import subprocess

import psycopg

from rig import CONTROL, HOST, main, same


def certificate(site, name, subject, signer, *extensions):
    signed = ["-CA", f"{signer}.crt", "-CAkey", f"{signer}.key"] if signer else []
    request = ["req", "-config", site.write("empty", ""), "-x509", "-nodes", "-newkey", "rsa:2048", "-subj", subject, *signed]
    request += [word for extension in extensions for word in ("-addext", extension)]
    subprocess.run(["openssl", *request, "-keyout", f"{name}.key", "-out", f"{name}.crt"], cwd=site.dir, check=True, capture_output=True)
    with open(f"{site.dir}/{name}.crt") as file:
        return file.read()


def admits(site, end, name):
    files = {"sslcert": f"{site.dir}/{name}.crt", "sslkey": f"{site.dir}/{name}.key", "sslrootcert": f"{site.dir}/none"}
    try:
        psycopg.connect(host=HOST, port=end.port, user="app", dbname="postgres", sslmode="require", connect_timeout=20, **files).close()
        return True
    except psycopg.OperationalError:
        return False


def case(site):
    authority, leaf = "basicConstraints=CA:TRUE", "basicConstraints=CA:FALSE"
    listed = certificate(site, "ca", "/CN=authority", None, authority)
    root = certificate(site, "root", "/CN=root", None, authority)
    listed += certificate(site, "middle", "/CN=middle", "root", authority) + (root if CONTROL else "")
    certificate(site, "usual", "/CN=app", "ca", leaf)
    certificate(site, "only-enciphers", "/CN=app", "ca", leaf, f"keyUsage=critical,{'digitalSignature,' if CONTROL else ''}keyEncipherment")
    certificate(site, "rootless", "/CN=app", "middle", leaf)
    certificate(site, "server", "/CN=db", None, authority)
    rule, authorities = "hostssl all all all cert\n", site.write("authorities", listed)
    server = site.postgres(hba=rule + "hostnossl all all all trust\n")
    for name in ("server.key", "server.crt"):
        os.chown(shutil.copy(f"{site.dir}/{name}", server.data), os.stat(server.data).st_uid, -1)
    server.configure(ssl="on", ssl_ca_file=authorities)
    server.stop()
    server.start().sql("CREATE ROLE app LOGIN")
    tls = ["--tls-cert", f"{site.dir}/server.crt", "--tls-key", f"{site.dir}/server.key", "--tls-client-ca", authorities]
    node = site.proxy(server, *tls, "--hba-file", site.write("rules", rule))
    same(*([name for name in ("usual", "only-enciphers", "rootless") if admits(site, end, name)] for end in (server, node)), "the certificates that get in")


main(case)
