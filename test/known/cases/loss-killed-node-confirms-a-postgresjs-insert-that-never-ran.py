"""A postgres.js 3 application repeats a failed insert at once, with its own key and ON CONFLICT DO NOTHING, when its node is killed; the repeat reports success and never runs.

Control: the clients connect directly, and the server's backends are killed with SIGKILL.
"""

import json
import os
import signal
import subprocess
import time

from rig import CONTROL, expect, main

MODULES = os.path.expanduser("~/.cache/pgcarpool-drivers/node/node_modules")
CLIENT = """
const [, url, driver] = process.argv, postgres = (m => m.default || m)(require(driver)), done = []
const pools = Array.from({length: 8}, () => postgres(url, {onnotice() {}}))
let next = 0
process.on('unhandledRejection', () => {}).on('uncaughtException', () => {})
for (const sql of pools) setInterval(() => {
  const key = 'k' + next++, insert = () => sql`INSERT INTO history VALUES (${key}) ON CONFLICT DO NOTHING`
  insert().catch(insert).catch(insert).then(() => done.push(key), () => {})
}, 20)
process.stdin.once('data', () => process.stdout.write(JSON.stringify(done), () => process.exit()))
"""


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (key text PRIMARY KEY)")
    node = site.proxy(server)
    command = ["node", "-e", CLIENT, (server if CONTROL else node).url(), os.environ.get("DRIVER", "postgres3")]
    client = site.spawn(command, env={**os.environ, "NODE_PATH": MODULES}, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for _ in range(4):
        time.sleep(4)
        if CONTROL:
            for (pid,) in server.sql("SELECT pid FROM pg_stat_activity WHERE application_name = 'postgres.js'"):
                subprocess.run(["kill", "-9", pid], stderr=subprocess.DEVNULL, check=False)
        else:
            node.signal(signal.SIGKILL)
            node.process.wait()
            node.start()
    time.sleep(5)
    done = json.loads(client.communicate(b"\n", timeout=20)[0])
    lost = set(done) - {row[0] for row in server.sql("TABLE history")}
    expect(not lost, f"of {len(done)} confirmed inserts, {len(lost)} are not stored: {sorted(lost)[:3]}")
    return f"{len(done)} inserts"


main(case)
