"""The server's certificate has an RSA-PSS key. With the default sslmode, libpq uses TLS, and a node sends all its clients' data in the clear.

Neither its log nor `check` says so.

Who meets it: contrived, as such keys are rare.
Control: the key is plain RSA.
"""

import os
import subprocess

from rig import CONTROL, HOST, PGBIN, expect, main, same, until


def case(site):
    server = site.postgres()
    key, certificate = f"{server.data}/server.key", f"{server.data}/server.crt"
    request = ["openssl", "req", "-x509", "-nodes", "-subj", f"/CN={HOST}", "-newkey", "rsa:2048" if CONTROL else "rsa-pss"]
    subprocess.run([*request, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    os.chown(key, os.stat(server.data).st_uid, -1)
    server.configure(ssl="on")
    server.stop()
    server.start()
    url, home, ask = f"postgres://postgres@{HOST}:{server.port}/postgres", {"HOME": site.dir}, "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()"
    direct = subprocess.check_output([f"{PGBIN}/psql", "-XAt", url, "-c", ask], env=home, text=True).strip()
    node = site.proxy(url, env=home, wait=False)
    if until(node.ready):
        same(direct, node.value(ask), "whether the link to the server is encrypted")
    else:
        expect(not CONTROL and "TLS" in node.log(), f"the node does not serve: {node.log()[-300:]}")


main(case)
