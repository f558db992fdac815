"""A node connects without TLS in two set-ups in which libpq does not: PGREQUIRESSL=1, and PGSSLMODE=require beside an empty sslmode in the URL.

The first is libpq's older way to require TLS, which it still honours. The second comes of a template such as sslmode=${MODE} with the variable
unset; libpq refuses an empty sslmode. The node takes both for `prefer`, says nothing, and sends its password and all rows to a server that offers no TLS.

Who meets it: contrived: an old or slipshod set-up, and then a server or a path that offers no TLS.
Control: PGSSLMODE=require alone.
"""

import subprocess

from rig import CONTROL, HOST, PGBIN, expect, main, until


def case(site):
    server = site.postgres()
    base = f"postgres://postgres@{HOST}:{server.port}/postgres"
    setups = [("", {"PGSSLMODE": "require"})] if CONTROL else [("", {"PGREQUIRESSL": "1"}), ("?sslmode=", {"PGSSLMODE": "require"})]
    clear = []
    for query, variables in setups:
        env = {"HOME": site.dir, **variables}
        if subprocess.run([f"{PGBIN}/psql", "-Xc", "SELECT 1", base + query], env=env, capture_output=True, check=False).returncode == 0:
            raise RuntimeError("libpq has connected too")
        node = site.proxy(base + query, env=env, wait=False)
        if not until(lambda node=node: not node.alive() or node.ready() or "TLS" in node.get("/readyz")[1], 30):
            raise RuntimeError(f"the node neither connects nor refuses: {node.log()[-300:]}")
        if node.ready():
            clear.append(f"{variables} {query}")
    expect(not clear, f"libpq refuses, and the node connects in the clear, with: {clear}")


main(case)
