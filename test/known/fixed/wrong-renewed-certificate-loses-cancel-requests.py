"""After the certificates for the database are renewed, a node loses cancel requests, until it happens to open a new backend.

The server gets a certificate of a new authority and reloads, and the node's sslrootcert is replaced, as a mounted secret is. The node's open backends stay and
serve all clients. A cancel request needs a new connection to the server, which still uses the old files, and fails. The client is told nothing, and its
statement runs on and commits. A RELOAD, or any new backend, ends it. The node closes a backend whose cancel was lost, but only once that statement has ended.

Who meets it: an ordinary operation, on a node whose pool is steady.
Control: the node gets a RELOAD after the renewal.
"""

import os
import shutil
import subprocess

from rig import CONTROL, HOST, PGBIN, Query, expect, main, until


def certificate(site, name, issuer=None):
    signed = (
        ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key", "-addext", "basicConstraints=CA:FALSE", "-addext", f"subjectAltName=IP:{HOST}"] if issuer else []
    )
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", f"{name}.key"]
    subprocess.run(["openssl", "req", "-x509", *key, "-subj", f"/CN={name}", "-out", f"{name}.crt", *signed], cwd=site.dir, check=True, capture_output=True)


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")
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
        if not until(lambda: subprocess.run([f"{PGBIN}/psql", "-Xc", "SELECT 1", url], env=env, capture_output=True, check=False).returncode == 0):
            raise RuntimeError("libpq cannot connect with these files")

    issue("old")
    node = site.proxy(url, env=env)
    client, watcher = node.wire(), server.wire()

    def cancelled():
        client.send(Query("INSERT INTO t SELECT 1 FROM pg_sleep(8)"))
        if not until(lambda: watcher.must("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'")):
            raise RuntimeError("the statement did not start")
        client.cancel()
        return client.read()

    for _ in range(3):  # the node then has the backends that it needs
        if cancelled().code != "57014":
            raise RuntimeError("no cancel works before the renewal")
    issue("new")
    if CONTROL:
        node.console("RELOAD")
    reply = cancelled()
    expect(reply.code == "57014", f"the cancelled statement ran to its end: {reply}")


main(case)
