"""A server whose intermediate authority is revoked in root.crl is accepted under verify-full, if root.crt holds that authority beside the root.

PostgreSQL's manual allows intermediates in the root file, and bundles commonly have them. libpq still follows the chain to the
self-signed root, and refuses. The node connects, and so gives passwords and rows to whoever has a certificate of the revoked authority.
For the same cause it accepts a root file with only the intermediate, or only the server's certificate even if that is revoked; libpq refuses both.

Who meets it: whoever revokes an intermediate authority. f9b920d ignores the file altogether (K31); the fix is incomplete.
Control: root.crt has only the root. Both then refuse.
"""

import os
import pathlib
import shutil
import subprocess

from rig import CONTROL, PGBIN, expect, main, until


def case(site):
    def openssl(arguments):
        subprocess.run(["openssl", *arguments.split()], cwd=site.dir, check=True, capture_output=True)

    def join(*names):
        return "".join(pathlib.Path(site.dir, name).read_text() for name in names)

    leaf = "-CA mid.crt -CAkey mid.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    for name, more in ("root", ""), ("mid", "-CA root.crt -CAkey root.key"), ("db", leaf):
        openssl(f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}.key -out {name}.crt -subj /CN={name} {more}")
    site.write("index", "")
    site.write("ca.cnf", "[ca]\ndefault_ca=d\n[d]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=9\n")
    openssl("ca -config ca.cnf -cert mid.crt -keyfile mid.key -gencrl -out mid.crl")
    openssl("ca -config ca.cnf -cert root.crt -keyfile root.key -revoke mid.crt")
    openssl("ca -config ca.cnf -cert root.crt -keyfile root.key -gencrl -out root.crl")
    os.mkdir(f"{site.dir}/.postgresql")
    site.write(".postgresql/root.crt", join("root.crt") if CONTROL else join("root.crt", "mid.crt"))

    server = site.postgres()
    server.stop()
    for name, text in ("server.crt", join("db.crt", "mid.crt")), ("server.key", join("db.key")):
        path = shutil.move(site.write(name, text), server.data)
        os.chown(path, os.stat(server.data).st_uid, -1)
        os.chmod(path, 0o600)
    server.configure(ssl="on")
    url, env = server.start().url().replace("disable", "verify-full"), {"HOME": site.dir}

    def psql():
        return subprocess.run([f"{PGBIN}/psql", "-X", url, "-c", "SELECT"], env=env, capture_output=True, text=True, check=False).stderr

    before = psql()
    site.write(".postgresql/root.crl", join("root.crl", "mid.crl"))
    if before or "certificate verify failed" not in psql():
        raise RuntimeError(f"libpq should refuse only with the list: {before}")
    node = site.proxy(url, env=env, wait=False)
    if not until(lambda: node.ready() or "revokes" in node.log()):
        raise RuntimeError(node.log()[-300:])
    expect(not node.ready(), "psql refuses the revoked chain; the node has logged in, and is ready")


main(case)
