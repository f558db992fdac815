"""4,000 clients insert 4,000 rows a second through a node whose link carries 7,500 packets a second, and is four fifths used. The node stops
for one second. It never catches up: 20 s later it still stores less than is offered, and most rows are late.

It needs root, ip and tc. The node gets a network namespace, and a token bucket that charges each small packet alike.

Who meets it: a node that uses over about half of the packets that its machine can send, as under a cloud's allowance, or with a tunnel on cores
  that the host takes. Any stall will do, also the standby's.
Control: the same load and link, with no stop.
Found by a model testing at the limits.
"""

import heapq
import os
import random
import resource
import selectors
import shutil
import signal
import subprocess
import sys
import time

import rig
from rig import CONTROL, Query, Wire, expect, main, until

CLIENTS, RATE, PACKETS, STOP_AT, JUDGED = 4000, 4000, 7500, 8, (28, 36)
NEAR, FAR = "10.91.0.1", "10.91.0.2"


def run(*words):
    subprocess.run(" ".join(map(str, words)), shell=True, check=True)


def segments(pid):
    names, values = [line.split() for line in open(f"/proc/{pid}/net/snmp") if line.startswith("Tcp:")]
    return int(values[names.index("OutSegs")])


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (CLIENTS + 4000,) * 2)
    server = site.postgres(hba="host all all all trust\n", listen_addresses="*", max_connections=400)
    server.sql("CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, k bigint UNIQUE)")
    home = site.spawn(["unshare", "-n", "sleep", "300"]).pid
    until(lambda: os.readlink(f"/proc/{home}/ns/net") != os.readlink("/proc/self/ns/net"))
    inside = [shutil.which("nsenter"), "-t", str(home), "-n"]
    run(f"ip link add near type veth peer name far netns {home} && ip addr add {NEAR}/24 dev near && ip link set near up")
    run(*inside, f"sh -c 'ip link set lo up && ip addr add {FAR}/24 dev far && ip link set far up'")
    rules = site.write("hba", "host all all 10.91.0.0/24 trust\n")
    node = rig.Node(site, f"postgres://postgres@{NEAR}:{server.port}/postgres?sslmode=disable", ["--hba-file", rules], prefix=inside)
    node.command, rig.HOST = [word.replace("127.0.0.1", FAR) for word in node.command], FAR
    node.start()
    clients = [Wire(node.port, user="postgres", database="postgres").socket for _ in range(CLIENTS)]
    for k, client in enumerate(clients[:20]):
        client.sendall(Query(f"INSERT INTO t (k) VALUES ({-k - 1}) RETURNING id"))
        client.recv(999)
    run(*inside, f"tc qdisc add dev far root stab mpu 1500 tbf rate {PACKETS * 1500}bps burst 60000 limit {600 * 1500}")

    selector, began, gap = selectors.DefaultSelector(), time.monotonic(), CLIENTS / RATE
    for n, client in enumerate(clients):
        selector.register(client, selectors.EVENT_READ, n)
    due = [began + random.uniform(0, 3 * gap) for _ in clients]
    idle = sorted((at, n) for n, at in enumerate(due))
    events = [] if CONTROL else [(STOP_AT, signal.SIGSTOP), (STOP_AT + 1, signal.SIGCONT)]
    sent = answered = judged = late = before = 0
    while (now := time.monotonic()) < began + JUDGED[1]:
        if events and now > began + events[0][0]:
            node.signal(events.pop(0)[1])
        while idle and idle[0][0] <= now:
            sent += 1
            clients[heapq.heappop(idle)[1]].send(Query(f"INSERT INTO t (k) VALUES ({sent}) RETURNING id"))
        for key, _ in selector.select(0.001):
            reply, n = key.fileobj.recv(4096), key.data
            if b"INSERT 0 1" not in reply:
                raise RuntimeError(reply)
            answered += 1
            if now > began + JUDGED[0]:
                before, judged, late = before or segments(node.process.pid), judged + 1, late + (now > due[n] + 0.5)
            due[n] += gap * random.uniform(0.5, 1.5)
            heapq.heappush(idle, (due[n], n))
    each = (segments(node.process.pid) - before) / judged
    rig.HOST = "127.0.0.1"
    stored = int(server.value("SELECT count(*) FROM t WHERE k > 0"))
    if not answered <= stored <= sent:
        raise RuntimeError(f"{sent} sent, {answered} answered, {stored} stored")
    note = f"20 s on, {judged} rows were answered of {RATE * (JUDGED[1] - JUDGED[0])} offered, {late} of them over 0.5 s late, at {each:.1f} packets each"
    expect(late < judged / 10, note)
    return note


if "INSIDE" not in os.environ:  # all of it runs in a network namespace of its own
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})
os.environ["PATH"] += ":/usr/sbin:/sbin"
run("ip link set lo up")
main(case)
