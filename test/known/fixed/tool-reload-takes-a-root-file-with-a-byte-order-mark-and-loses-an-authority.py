"""An operator adds the next authority to the file of `sslrootcert`, in an editor that writes a byte order mark. RELOAD succeeds, and the node can open no backend.

The first certificate of the file is dropped with no word. libpq connects with the very same file.

Control: the file has no such mark.
Found by a model testing the operator's tools.
"""

import os
import shutil
import subprocess

import psycopg2

from rig import CONTROL, HOST, Refused, expect, main


def case(site):
    server, texts = site.postgres(), []
    for name in "present", "next":
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.crt"],
            cwd=server.home,
            check=True,
            capture_output=True,
        )
        shutil.chown(f"{server.home}/{name}.key", os.stat(server.home).st_uid)
        texts.append(open(f"{server.home}/{name}.crt").read())
    server.stop()
    server.configure(ssl="on", ssl_cert_file=f"{server.home}/present.crt", ssl_key_file=f"{server.home}/present.key")
    server.start().sql("CREATE ROLE app LOGIN")
    url = f"postgres://postgres@{HOST}:{server.port}/postgres?sslmode=verify-ca&sslrootcert={site.write('roots.crt', texts[0])}"
    node = site.proxy(url)

    with open(f"{site.dir}/roots.crt", "w", encoding="utf-8" if CONTROL else "utf-8-sig") as file:
        file.writelines(texts)
    psycopg2.connect(url).close()  # libpq takes it
    if not node.wire(database="pgcarpool").query("RELOAD").ok:
        return "the file is refused"
    try:
        node.sql("SELECT now()", user="app")
    except Refused as refusal:
        expect(False, f"libpq takes the file and RELOAD has succeeded, but a client gets {refusal.args[0]}")


main(case)
