"""A refusal of the first statement in postgres.js 3's `sql.begin` is an error that the application catches. After a close, the driver's ROLLBACK would end the process."""

import os
import subprocess

from rig import expect, main, same

MODULES = os.path.expanduser("~/.cache/pgcarpool-drivers/node/node_modules")
CLIENT = """
const sql = (m => m.default || m)(require('postgres3'))(process.argv[1], {max: 1})
const insert = tx => tx`INSERT INTO history VALUES (${1})`
insert(sql).then(() => console.log('ready'))
process.stdin.once('data', () => sql.begin(tx => FIRST).then(() => 'done', error => 'caught ' + error.code)
  .then(text => setTimeout(() => (console.log(text), process.exit()), 1000)))
"""
FIRSTS = ["tx`SELECT count(*) FROM history`", "tx`SET LOCAL app.tenant = 'a'`", "tx.savepoint(insert)"]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    node = site.proxy(server, "--max-backends", 8, "--backend-wait", "1s")
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    clients = {
        first: site.spawn(["node", "-e", CLIENT.replace("FIRST", first), node.url()], env={**os.environ, "NODE_PATH": MODULES}, text=True, **pipes)
        for first in FIRSTS
    }
    assert all(client.stdout.readline() == "ready\n" for client in clients.values())
    holders = [node.wire() for _ in range(8)]
    for holder in holders:
        holder.query("BEGIN; SELECT 2")
    said = {first: client.communicate("go\n", timeout=60)[0] for first, client in clients.items()}
    ended = [first for first, client in clients.items() if client.returncode]
    expect(not ended, f"the process exited after {ended}")
    same(dict.fromkeys(FIRSTS, "caught 53300\n"), said)


main(case)
