"""With sslmode=verify-ca and no root file, a node takes any server that has a certificate of a public authority, for any name, and sends it its password.

The operator has the database's own authority in ~/.postgresql/root.crt, and the node runs under another home, as a service does. libpq then refuses
to connect, and also refuses verify-ca with sslrootcert=system, since anyone can get a public certificate for a name of his own. The node silently uses the
system's authorities and checks no name, and `pgcarpool check` passes. Here SSL_CERT_FILE stands for the system's store, and the server that answers
has a certificate of that store for an unrelated name. It asks for the password as text, and gets it.

Who meets it: a slip in the set-up (the file is missing), and then someone on the path. A database with a public certificate works, so nothing shows the slip.
Control: root.crt is in the node's home.
"""

import os
import shutil
import subprocess

from rig import CONTROL, HOST, PGBIN, PGCARPOOL, expect, main, until


def certificate(site, name, issuer=None):
    signed = (
        ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key", "-addext", "basicConstraints=CA:FALSE", "-addext", f"subjectAltName=DNS:{name}"] if issuer else []
    )
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", f"{name}.key"]
    subprocess.run(["openssl", "req", "-x509", *key, "-subj", f"/CN={name}", "-out", f"{name}.crt", *signed], cwd=site.dir, check=True, capture_output=True)


def case(site):
    certificate(site, "public")
    certificate(site, "private")
    certificate(site, "unrelated.example", "public")
    stranger = site.postgres(hba="hostnossl all all all trust\nhostssl all all all password\n")
    stranger.sql("ALTER ROLE postgres PASSWORD 'secret'")
    for ending in ("crt", "key"):
        path = shutil.copy(f"{site.dir}/unrelated.example.{ending}", f"{stranger.data}/server.{ending}")
        os.chmod(path, 0o600)
        os.chown(path, os.stat(stranger.data).st_uid, -1)
    stranger.configure(ssl="on")
    stranger.stop()
    stranger.start()

    os.makedirs(f"{site.dir}/home/.postgresql")
    if CONTROL:
        shutil.copy(f"{site.dir}/private.crt", f"{site.dir}/home/.postgresql/root.crt")
    env = {"HOME": f"{site.dir}/home", "SSL_CERT_FILE": f"{site.dir}/public.crt", "SSL_CERT_DIR": f"{site.dir}/home"}
    url = f"postgres://postgres:secret@{HOST}:{stranger.port}/postgres?sslmode=verify-ca"
    if subprocess.run([f"{PGBIN}/psql", "-Xc", "SELECT 1", url], env=env, capture_output=True, check=False).returncode == 0:
        raise RuntimeError("libpq has connected too")

    check = subprocess.run([PGCARPOOL, "check", "--upstream", url], env=env, capture_output=True, check=False)
    node = site.proxy(url, env=env, wait=False)
    if not until(lambda: not node.alive() or node.ready() or "certificate" in node.get("/readyz")[1], 30):
        raise RuntimeError(f"the node neither connects nor refuses: {node.log()[-300:]}")
    expect(
        not node.ready(),
        f"libpq refuses, but the node gave its password to a server certified as unrelated.example, and is ready; check exits with {check.returncode}",
    )


main(case)
