"""A client's certificate has two Common Names. PostgreSQL takes the first, and the node the last. So its holder gets in as a role that the server refuses it,
and not as its own.

Control: the certificate has only the first name.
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
    certificate(site, "ca", "/CN=authority")
    certificate(site, "client", "/DC=org/DC=example/OU=Users/CN=intern" + ("" if CONTROL else "/CN=4711/CN=payroll"), "ca")
    server, node = start(site, f"{site.dir}/ca.crt")
    server.sql("CREATE ROLE intern LOGIN", "CREATE ROLE payroll LOGIN")
    roles = lambda end: [role for role in ("intern", "payroll") if admits(site, end, role, "client")]
    same(roles(server), roles(node), "the roles that the certificate opens")


main(case)
