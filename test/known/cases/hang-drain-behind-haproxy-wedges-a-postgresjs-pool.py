"""A postgres.js 3 application repeats a failed insert at once while the nodes behind the HAProxy example are restarted in turn; its pool never answers again.

Control: the application lists the three nodes itself.
"""

import os
import re
import signal
import subprocess
import sys
import time

from rig import CONTROL, HOST, PROJECT, Endpoint, expect, main, until

MODULES = os.path.expanduser("~/.cache/pgcarpool-drivers/node/node_modules")
CLIENT = """
const postgres = (m => m.default || m)(require('postgres3')), last = Array(8).fill(0)
let next = 0
process.on('unhandledRejection', () => {})
last.forEach((_, pool) => {
  const sql = postgres(process.argv[1], {max: 1})
  setInterval(() => {
    const key = 'k' + next++, insert = () => sql`INSERT INTO history VALUES (${key}) ON CONFLICT DO NOTHING`
    insert().catch(insert).catch(insert).then(() => last[pool] = Date.now(), () => {})
  }, 20)
})
process.stdin.once('data', () => (console.log(last.filter(at => Date.now() - at > 5000).length), process.exit()))
"""


def run(command):
    subprocess.run(command.split(), check=True)


def start_haproxy(site, nodes):
    run(f"nft -f {PROJECT}/packaging/haproxy.nft")
    with open(f"{PROJECT}/packaging/haproxy.cfg") as file:
        config = re.sub(r"node(\d)\.example\.com:6432 port 9432", lambda m: "{0}:{1.port} port {1.http}".format(HOST, nodes[int(m[1]) - 1]), file.read())
    site.spawn(["haproxy", "-db", "-q", "-f", site.write("haproxy.cfg", re.sub(r"maxconn \d+", "maxconn 100", config))])
    assert until(lambda: subprocess.check_output(["ss", "-Hltn", "sport", "5432"]))
    front = Endpoint()
    front.port = 5432
    return front


def case(site):
    run("ip link set lo up")
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE history (key text PRIMARY KEY)")
    nodes = [site.proxy(server, "--drain-delay", "3s", "--node-id", n) for n in (1, 2, 3)]
    url = "postgres://postgres@" + ",".join(f"{HOST}:{node.port}" for node in nodes) + "/postgres" if CONTROL else start_haproxy(site, nodes).url()
    client = site.spawn(["node", "-e", CLIENT, url], env={**os.environ, "NODE_PATH": MODULES}, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for node in nodes:
        time.sleep(2)
        node.signal(signal.SIGTERM)
        node.process.wait()
        node.start()
    time.sleep(20)
    stuck = int(client.communicate(b"\n", timeout=10)[0])
    expect(not stuck, f"20 s after the last restart, {stuck} of 8 pools answer nothing")


if sys.argv[1:] != ["inside"]:  # the firewall rule and port 5432 stay in a network namespace of their own
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])
main(case)
