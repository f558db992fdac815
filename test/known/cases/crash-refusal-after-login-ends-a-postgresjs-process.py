"""A postgres.js 3 application opens a connection while transactions hold all backends; the 53300 goes to the driver's own first query, which nobody can catch, and the process exits.

Control: the backends are free. A direct role at its CONNECTION LIMIT is played first: it gets a 53300 that it catches.
"""

import os
import subprocess

from rig import CONTROL, expect, main

MODULES = os.path.expanduser("~/.cache/pgcarpool-drivers/node/node_modules")
CLIENT = """
const sql = (m => m.default || m)(require(process.env.DRIVER || 'postgres3'))(process.argv[1])
sql`INSERT INTO history VALUES (${1})`.then(() => 'stored', error => 'caught ' + error.code)
  .then(text => setTimeout(() => (console.log(text), process.exit()), 500))
"""


def play(url):
    return subprocess.run(["node", "-e", CLIENT, url], env={**os.environ, "NODE_PATH": MODULES}, capture_output=True, text=True, timeout=25, check=False)


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)", "CREATE ROLE full_up LOGIN CONNECTION LIMIT 0")
    assert (direct := play(server.url("full_up"))).stdout == "caught 53300\n", direct
    node = site.proxy(server, "--max-backends", 8, "--backend-wait", "1s")
    others = [node.wire() for _ in range(0 if CONTROL else 8)]
    for other in others:
        other.query("BEGIN; SELECT 2")
    done = play(node.url())
    expect(done.returncode == 0, f"the process exited with {done.returncode}: {[line for line in done.stderr.splitlines() if 'PostgresError' in line]}")
    return done.stdout


main(case)
