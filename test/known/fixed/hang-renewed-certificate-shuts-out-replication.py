"""After the certificates for the database are renewed, a node refuses every replication connection with 57P03, for as long as it opens no other backend.

The server gets a certificate of a new authority and reloads, and the node's sslrootcert is replaced, as a mounted secret is. The node's open backends stay, so
/readyz is 200 and ordinary clients go on. But pg_basebackup, a standby or a CDC tool that connects again is refused at each try, since that login still uses the old files.
By the code, a renewed sslcert whose predecessor has expired does the same. A RELOAD, or any new ordinary backend, ends it.

Who meets it: an ordinary operation, on a node that is quiet, has a steady pool, or serves only replication.
Control: the node gets a RELOAD after the renewal.
"""

import os
import shutil
import subprocess

from rig import CONTROL, HOST, PGBIN, Refused, expect, main, until


def certificate(site, name, issuer=None):
    signed = (
        ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key", "-addext", "basicConstraints=CA:FALSE", "-addext", f"subjectAltName=IP:{HOST}"] if issuer else []
    )
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", f"{name}.key"]
    subprocess.run(["openssl", "req", "-x509", *key, "-subj", f"/CN={name}", "-out", f"{name}.crt", *signed], cwd=site.dir, check=True, capture_output=True)


def case(site):
    server = site.postgres()
    url = f"postgres://postgres@{HOST}:{server.port}/postgres?sslmode=verify-full&sslrootcert={site.dir}/root.crt"
    env = {"HOME": site.dir}

    def issue(authority):
        certificate(site, authority)
        certificate(site, "server", authority)
        for ending in ("crt", "key"):
            path = shutil.copy(f"{site.dir}/server.{ending}", server.data)
            os.chmod(path, 0o600)
            os.chown(path, os.stat(server.data).st_uid, -1)
        shutil.copy(f"{site.dir}/{authority}.crt", f"{site.dir}/root.crt")
        server.sql("ALTER SYSTEM SET ssl = on", "SELECT pg_reload_conf()")
        if not until(
            lambda: (
                subprocess.run([f"{PGBIN}/psql", "-Xc", "IDENTIFY_SYSTEM", url + "&replication=true"], env=env, capture_output=True, check=False).returncode
                == 0
            )
        ):
            raise RuntimeError("libpq cannot connect with these files")

    issue("old")
    node = site.proxy(url, env=env)
    refusals = []

    def replicates():
        try:
            return node.sql("IDENTIFY_SYSTEM", replication="true")
        except Refused as refusal:
            refusals.append(refusal.args[0].code)

    if not replicates():
        raise RuntimeError(f"no replication before the renewal: {refusals}")
    issue("new")
    if CONTROL:
        node.console("RELOAD")
    expect(
        until(replicates, 30, 0.5),
        f"for 30 s after the renewal, {len(refusals)} replication logins got {set(refusals)}, while /readyz gave {node.get('/readyz')[0]}",
    )


main(case)
