"""postgres.js 3 sees a killed node as a close, whatever its application_name. After a reset it could confirm a statement that it never sent."""

import os
import subprocess

from rig import main, same

MODULES = os.path.expanduser("~/.cache/pgcarpool-drivers/node/node_modules")
CLIENT = """
const [, url, name] = process.argv
const socket = ({host, port}) => require('net').connect(port[0], host[0]).on('close', hadError => {
  console.log(hadError ? 'reset' : 'close')
  process.exit()
})
const sql = (m => m.default || m)(require('postgres3'))(url, {socket, connection: {application_name: name}})
sql`SELECT 1`.then(() => console.log('ready'))
"""


def case(site):
    server = site.postgres()
    for name in "postgres.js", "shop":
        node = site.proxy(server)
        client = site.spawn(["node", "-e", CLIENT, node.url(), name], env={**os.environ, "NODE_PATH": MODULES}, stdout=subprocess.PIPE, text=True)
        assert client.stdout.readline() == "ready\n"
        node.process.kill()
        same("close", client.stdout.readline().strip(), f"the end of {name}'s connection")


main(case)
