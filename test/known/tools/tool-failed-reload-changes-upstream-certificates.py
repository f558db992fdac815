"""A RELOAD that fails, and says that nothing has changed, still takes the new upstream CA file, so no new backend can be opened.

Control: only the host rules are spoilt.
"""

import os
import shutil
import subprocess

from rig import CONTROL, HOST, Refused, expect, main


def certificate(folder, name):
    """Makes NAME.crt and NAME.key, for the owner of the folder."""
    files = f"{folder}/{name}.crt", f"{folder}/{name}.key"
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}", "-out", files[0], "-keyout", files[1]]
    subprocess.run(command, check=True, capture_output=True)
    os.chown(files[1], os.stat(folder).st_uid, -1)
    return files[0]


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    authority = shutil.copy(certificate(server.data, "server"), f"{site.dir}/ca.crt")
    server.stop()
    server.configure(ssl="on")
    server.start()
    rules = site.write("hba.conf", "host all all all trust\n")
    node = site.proxy(f"postgres://postgres@{HOST}:{server.port}/postgres?sslmode=verify-ca&sslrootcert={authority}", "--hba-file", rules)

    site.write("hba.conf", "half a line\n")
    if not CONTROL:
        shutil.copy(certificate(site.dir, "other"), authority)
    if node.wire(database="pgcarpool").query("RELOAD").ok:
        raise RuntimeError("the reload did not fail")

    try:
        node.sql("SELECT now()", user="app")
        refusal = None
    except Refused as error:
        refusal = error
    expect(not refusal, f"after a reload that failed, a new client got {refusal}")


main(case)
