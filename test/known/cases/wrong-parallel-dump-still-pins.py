"""`pg_dump --jobs 18` fails with 53300 through a node with 24 backends, since each job pins one.

Control: 4 jobs.
"""

import os
import subprocess

from rig import CONTROL, PGBIN, main, same

TABLES = 20


def case(site):
    server = site.postgres()
    server.sql(*(f"CREATE TABLE t{n} AS SELECT generate_series(1, 1000) AS n" for n in range(TABLES)))
    node = site.proxy(server, "--max-backends", "24")

    def dump(endpoint):
        folder = f"{site.dir}/dump-{endpoint.port}"
        command = ["timeout", "60", f"{PGBIN}/pg_dump", "--jobs", "4" if CONTROL else "18", "-Fd", "-f", folder, endpoint.url()]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        return done.returncode, done.stderr[:200], len(os.listdir(folder))

    if (direct := dump(server)) != (0, "", TABLES + 1):
        raise RuntimeError(f"the direct dump gave {direct}")
    same(direct, dump(node), "pg_dump")


main(case)
