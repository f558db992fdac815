"""A node that says "PAUSE the node" still refuses the console, if its user has a password. The fix holds only under trust.

Another cluster has come up at the primary's address, as after pg_upgrade or a restore, and this node was not paused. /readyz says
to PAUSE it. The new server takes the URL's user with the same password, but the console gives 57P03. Only a restart helps.
By the code, the same goes for the failback on a shared disk, for which the changelog prescribes PAUSE and RESUME.

Who meets it: any such move where the server asks for passwords, with no console login in the last 15 minutes. It shows on f9b920d too.
Control: the role has no password, and the server trusts it.
"""

import subprocess

from rig import CONTROL, PGBIN, expect, main, until

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def case(site):
    old, new = (site.postgres(hba=None if CONTROL else HBA) for _ in range(2))
    for server in old, new:
        server.sql("CREATE ROLE proxy SUPERUSER LOGIN" + ("" if CONTROL else " PASSWORD 'pw'"))
    node = site.proxy(old.url("proxy", password="pw"))
    old.stop()
    new.stop()
    new.port = old.port
    new.configure()
    new.start()
    if not until(lambda: "PAUSE the node" in node.get("/readyz")[1]):
        raise RuntimeError(node.get("/readyz"))
    done = subprocess.run([f"{PGBIN}/psql", "-X", node.url("proxy", "pgcarpool", "pw"), "-c", "PAUSE"], capture_output=True, text=True, check=False)
    expect(done.returncode == 0, f"PAUSE: {done.stderr}")


main(case)
