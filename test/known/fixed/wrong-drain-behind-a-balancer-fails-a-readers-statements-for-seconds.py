"""A postgres.js client that has just read 1 MB leaves a draining node that has a drain-delay after at most three errors."""

import json
import os
import signal
import subprocess

from rig import CONTROL, expect, main

MODULES = os.path.expanduser("~/.cache/pgcarpool-drivers/node/node_modules")
CLIENT = """
const [, url, width] = process.argv
const sql = (m => m.default || m)(require('postgres'))(url)
const pause = ms => new Promise(r => setTimeout(r, ms))
;(async () => {
  for (let i = 0; i < 10; i++) await sql`SELECT repeat('x', ${+width})`
  console.log('read')
  let failed = 0, first
  for (const end = Date.now() + 45000; Date.now() < end; await pause(20)) {
    try {
      await sql`INSERT INTO history VALUES (1)`
      if (failed) break
    } catch (error) {
      failed++, first ??= Date.now()
    }
  }
  console.log(JSON.stringify([failed, (Date.now() - first) / 1000]))
  process.exit()
})()
"""


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    first, second = site.proxy(server, "--drain-delay", "1ms", "--hba-file", site.write("rules", "host all all all trust")), site.proxy(server, "--node-id", 2)
    url = f"postgres://postgres@127.0.0.1:{first.port},127.0.0.1:{second.port}/postgres"
    client = site.spawn(["node", "-e", CLIENT, url, "100" if CONTROL else "100000"], env={**os.environ, "NODE_PATH": MODULES}, stdout=subprocess.PIPE)
    client.stdout.readline()
    first.signal(signal.SIGTERM)
    failed, seconds = json.loads(client.stdout.readline())
    note = f"{failed} inserts in a row failed over {seconds} s while the other node was ready; exit status {first.process.wait()}"
    expect(failed <= 3, note)
    return note


main(case)
