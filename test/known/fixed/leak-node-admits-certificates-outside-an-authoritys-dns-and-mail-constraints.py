"""An authority in tls-client-ca may issue only for team.example. It signs a certificate whose Common Name is the role batch.other.example, and one whose
subject has a mail address at other.example. The server refuses both. The node, with the same file and rule, admits both.

Control: both names are in team.example.
Found by a model testing the fixes for credentials.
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


def admits(site, end, name, user):
    files = {"sslcert": f"{site.dir}/{name}.crt", "sslkey": f"{site.dir}/{name}.key", "sslrootcert": f"{site.dir}/none"}
    try:
        psycopg.connect(host=HOST, port=end.port, user=user, dbname="postgres", sslmode="require", connect_timeout=20, **files).close()
        return True
    except psycopg.OperationalError:
        return False


def case(site):
    authority, leaf = "basicConstraints=CA:TRUE", "basicConstraints=CA:FALSE"
    listed = certificate(site, "ca", "/CN=authority", None, authority, "nameConstraints=critical,permitted;DNS:.team.example,permitted;email:team.example")
    domain = "team.example" if CONTROL else "other.example"
    certificate(site, "usual", "/CN=app", "ca", leaf)
    certificate(site, "host-name", f"/CN=batch.{domain}", "ca", leaf)
    certificate(site, "mail", f"/CN=app/emailAddress=ann@{domain}", "ca", leaf)
    users = {"usual": "app", "host-name": f"batch.{domain}", "mail": "app"}
    certificate(site, "server", "/CN=db", None, authority)
    rule, authorities = "hostssl all all all cert\n", site.write("authorities", listed)
    server = site.postgres(hba=rule + "hostnossl all all all trust\n")
    for name in ("server.key", "server.crt"):
        os.chown(shutil.copy(f"{site.dir}/{name}", server.data), os.stat(server.data).st_uid, -1)
    server.configure(ssl="on", ssl_ca_file=authorities)
    server.stop()
    server.start().sql("CREATE ROLE app LOGIN", f'CREATE ROLE "batch.{domain}" LOGIN')
    tls = ["--tls-cert", f"{site.dir}/server.crt", "--tls-key", f"{site.dir}/server.key", "--tls-client-ca", authorities]
    node = site.proxy(server, *tls, "--hba-file", site.write("rules", rule))
    same(*([name for name, user in users.items() if admits(site, end, name, user)] for end in (server, node)), "the certificates that get in")


main(case)
