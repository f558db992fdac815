"""620 clients, 80 ms from the node, insert in a loop. 600 of them work for 12 to 38 ms between rows. A commit takes 40 ms, as with a distant standby.
The link has no limit and loses nothing. Yet the node holds committed rows' replies for hundreds of ms, for as long as the load lasts:
about half the rate, and a p99 three to four times as long.

It needs root and ip. The node gets a network namespace, and a process delays the packets between two tun devices.

Control: the same with commits of 10 ms.
Found by a model testing at the limits.
"""

import fcntl
import heapq
import os
import random
import resource
import selectors
import shutil
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import rig
from rig import CONTROL, Query, Wire, expect, main, until

CLIENTS, EAGER, TRIP, WORK, COMMIT, JUDGED = 620, 20, 0.08, 0.025, 0.01 if CONTROL else 0.04, (5, 20)
NEAR, FAR, DISTANT = "10.91.0.1", "10.91.0.2", "10.92.0.2"
DELAY = """
import collections, os, select, sys, time
a, b, delay, queue = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]), collections.deque()
while True:
    for fd in select.select([a, b], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
        try:
            while True: queue.append((time.monotonic() + delay, a + b - fd, os.read(fd, 2000)))
        except OSError: pass
    while queue and queue[0][0] <= time.monotonic(): os.write(*queue.popleft()[1:])
"""


def run(*words):
    subprocess.run(" ".join(map(str, words)), shell=True, check=True)


def tun(name):
    fd = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))
    return fd


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4000,) * 2)
    server = site.postgres(hba="host all all all trust\n", listen_addresses="*", commit_delay=int(COMMIT * 1e6), commit_siblings=0)
    server.sql("CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, k bigint)")
    home = site.spawn(["unshare", "-n", "sleep", "300"]).pid
    until(lambda: os.readlink(f"/proc/{home}/ns/net") != os.readlink("/proc/self/ns/net"))
    inside, ends = [shutil.which("nsenter"), "-t", str(home), "-n"], [tun("clients"), tun("node")]
    run(f"ip link add near type veth peer name far netns {home} && ip addr add {NEAR}/24 dev near && ip link set near up")
    run(f"ip link set node netns {home} && ip addr add 10.92.0.1/24 dev clients && ip link set clients txqueuelen 10000 up")
    run(*inside, f"sh -c 'ip link set lo up && ip addr add {FAR}/24 dev far && ip link set far up'")
    run(*inside, f"sh -c 'ip addr add {DISTANT}/24 dev node && ip link set node txqueuelen 10000 up'")
    site.spawn([sys.executable, "-c", DELAY, *map(str, ends), str(TRIP / 2)], pass_fds=ends)
    rules = site.write("hba", "host all all 10.92.0.0/24 trust\n")
    node = rig.Node(site, f"postgres://postgres@{NEAR}:{server.port}/postgres?sslmode=disable", ["--hba-file", rules], prefix=inside)
    node.command, rig.HOST = [word.replace("127.0.0.1", DISTANT) for word in node.command], DISTANT
    node.start()
    with ThreadPoolExecutor(50) as pool:
        clients = list(pool.map(lambda _: Wire(node.port, user="postgres", database="postgres").socket, range(CLIENTS)))
    rig.HOST = "127.0.0.1"

    selector, began = selectors.DefaultSelector(), time.monotonic()
    for n, client in enumerate(clients):
        selector.register(client, selectors.EVENT_READ, n)
    idle, asked, waits = sorted((began + random.random(), n) for n in range(CLIENTS)), {}, []
    while (now := time.monotonic()) < began + JUDGED[1]:
        while idle and idle[0][0] <= now:
            asked[n := heapq.heappop(idle)[1]] = now
            clients[n].send(Query(f"INSERT INTO t (k) VALUES ({n}) RETURNING id"))
        for key, _ in selector.select(0.001):
            reply, n, now = key.fileobj.recv(4096), key.data, time.monotonic()
            if b"INSERT 0 1" not in reply:
                raise RuntimeError(reply)
            if now > began + JUDGED[0]:
                waits.append(now - asked[n])
            heapq.heappush(idle, (now + (n >= EAGER) * WORK * random.uniform(0.5, 1.5), n))
    waits.sort()
    median, p90, p99 = (round(1000 * waits[len(waits) * part // 100]) for part in (50, 90, 99))
    note = f"{len(waits) // (JUDGED[1] - JUDGED[0])} rows/s, median {median} ms, p90 {p90}, p99 {p99}"
    expect(p90 < 300, note)
    return note


if "INSIDE" not in os.environ:  # all of it runs in a network namespace of its own
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})
os.environ["PATH"] += ":/usr/sbin:/sbin"
run("ip link set lo up")
main(case)
