"""A postgres.js 3 application that connects while transactions hold all backends waits, and stores its row. An error for the driver's own first query would end the process."""

import os
import re
import subprocess

from rig import main, same, until

MODULES = os.path.expanduser("~/.cache/pgcarpool-drivers/node/node_modules")
CLIENT = """
const sql = (m => m.default || m)(require('postgres3'))(process.argv[1])
sql`INSERT INTO history VALUES (${1})`.then(() => 'stored', error => 'caught ' + error.code)
  .then(text => setTimeout(() => (console.log(text), process.exit()), 500))
"""


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    node = site.proxy(server, "--max-backends", 8, "--backend-wait", "1s")
    others = [node.wire() for _ in range(8)]
    for other in others:
        other.query("BEGIN; SELECT 2")
    link, logins = site.relay(node), []
    link.inspect = lambda _, data: logins.extend(re.findall(b"postgres.js", data[:100] if data[0] == 0 else b"")) or True
    client = site.spawn(["node", "-e", CLIENT, link.url()], env={**os.environ, "NODE_PATH": MODULES}, stdout=subprocess.PIPE, text=True)
    assert until(lambda: len(logins) > 1 or client.poll() is not None, 60)
    for other in others:
        other.close()
    same(("stored\n", 0, [("1",)]), (client.communicate(timeout=60)[0], client.returncode, server.sql("TABLE history")))


main(case)
