"""postgres.js 3 sends an insert with 'now'. The node's own 0A000 made it try again unseen and serialize its values twice, so it stored false for true.

Control: the statement has now() in place of 'now'.
Found by a model testing real clients.
"""

import os
import subprocess

from rig import CONTROL, Skip, expect, main, same

MODULES = os.path.expanduser("~/.cache/pgcarpool-drivers/node/node_modules")
CLIENT = """
const sql = (m => m.default || m)(require('postgres3'))(process.argv[1], {max: 40})
const pay = () => sql`INSERT INTO orders (paid, meta, receipt, at) VALUES (${true}, ${sql.json({a: 1})}, ${Buffer.from('hi')}, WHEN)`
;(async () => {
  let confirmed = 0
  const attempt = () => pay().then(() => confirmed++, error => { if (error.code !== '0A000') throw error })  // a refusal that the caller sees would do
  for (let round = 0; round < 5; round++) await Promise.all(Array.from({length: 40}, attempt))
  console.log(confirmed)
  await sql.end()
})()
""".replace("WHEN", "now()" if CONTROL else "'now'")


def case(site):
    if not os.path.isdir(f"{MODULES}/postgres3"):
        raise Skip("postgres.js 3 is not installed; run make test-drivers")
    server = site.postgres(max_connections=100)
    server.sql("CREATE TABLE orders (paid bool, meta jsonb, receipt bytea, at timestamptz)")

    def stored(endpoint):
        server.sql("DELETE FROM orders")
        confirmed = int(subprocess.check_output(["node", "-e", CLIENT, endpoint.url()], env={**os.environ, "NODE_PATH": MODULES}, timeout=50))
        expect(confirmed >= (200 if CONTROL else 40), f"only {confirmed} of 200 calls succeeded")
        same(confirmed, int(server.value("SELECT count(*) FROM orders")), "the number of rows")
        return server.sql("SELECT DISTINCT paid, meta, receipt FROM orders ORDER BY 1")

    same(stored(server), stored(site.proxy(server)), "the rows of the calls that succeeded")


main(case)
