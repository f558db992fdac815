"""A link breaks under postgres.js's own first query, for types. The driver connects again, as it does directly."""

import os
import subprocess

from rig import main, same

MODULES = os.path.expanduser("~/.cache/pgcarpool-drivers/node/node_modules")
CLIENT = """const sql = require('postgres3')(process.argv[1], {max: 1});
sql`INSERT INTO t VALUES (${1}) RETURNING a`.then(r => console.log('confirmed', r.length), e => console.log('failed', e.code))
  .then(() => setTimeout(process.exit, 300))"""


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (a int)")
    link, answers = site.relay(server), []
    for front in (link, site.proxy(link)):
        once = iter([False])
        link.inspect = lambda _, data, once=once: b"b.typarray" not in data or next(once, True)
        done = subprocess.run(
            ["node", "-e", CLIENT, front.url()], env={**os.environ, "NODE_PATH": MODULES}, capture_output=True, text=True, timeout=30, check=False
        )
        print(done.stdout, done.stderr[-500:], server.sql("DELETE FROM t RETURNING a"))
        same("cut", next(once, "cut"), "the link")
        answers.append((done.returncode, done.stdout))
    same(*answers, "exit status and result")


main(case)
