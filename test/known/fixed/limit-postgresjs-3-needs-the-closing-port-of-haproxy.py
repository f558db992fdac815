"""On the second port of the HAProxy example, postgres.js 3 sees a drained or killed node as a close. After a reset its pool can hang for good."""

import os
import re
import signal
import subprocess
import sys

from rig import HOST, PROJECT, Endpoint, main, same, until

MODULES = os.path.expanduser("~/.cache/pgcarpool-drivers/node/node_modules")
CLIENT = """
const socket = ({host, port}) => require('net').connect(port[0], host[0]).on('close', hadError => {
  console.log(hadError ? 'reset' : 'close')
  process.exit()
})
const sql = (m => m.default || m)(require('postgres3'))(process.argv[1], {socket})
sql`SELECT 1`.then(() => console.log('ready'))
"""


def run(command):
    subprocess.run(command.split(), check=True)


def start_haproxy(site, node):
    run(f"nft -f {PROJECT}/packaging/haproxy.nft")
    with open(f"{PROJECT}/packaging/haproxy.cfg") as file:
        config = re.sub(r"node\d\.example\.com:6432 port 9432", f"{HOST}:{node.port} port {node.http}", file.read())
    haproxy = site.spawn(["haproxy", "-db", "-q", "-f", site.write("haproxy.cfg", re.sub(r"maxconn \d+", "maxconn 100", config))])
    assert until(lambda: subprocess.check_output(["ss", "-Hltn", "sport", "5433"]))
    front = Endpoint()
    front.port = 5433
    return haproxy, front


def case(site):
    run("ip link set lo up")
    server = site.postgres()
    for ending in signal.SIGTERM, signal.SIGKILL:
        node = site.proxy(server, "--drain-delay", "100ms", "--hba-file", site.write("rules", "host all all all trust"))
        haproxy, front = start_haproxy(site, node)
        client = site.spawn(["node", "-e", CLIENT, front.url()], env={**os.environ, "NODE_PATH": MODULES}, stdout=subprocess.PIPE, text=True)
        assert client.stdout.readline() == "ready\n"
        node.signal(ending)
        same("close", client.stdout.readline().strip(), f"the end after {ending.name}")
        haproxy.kill()
        haproxy.wait()


if sys.argv[1:] != ["inside"]:  # the firewall rule and the ports stay in a network namespace of their own
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])
main(case)
