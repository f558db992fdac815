"""Behind the shipped HAProxy files, a statement on a draining node commits, but a reset cuts off its reply of 2 MB.

Control: the node gets no signal.
"""

import os
import re
import signal
import subprocess
import sys
import time

from rig import CONTROL, HOST, PROJECT, Endpoint, Query, expect, main, until

ROWS = 2000


def start_haproxy(site, node):
    """Runs the shipped files, with only the nodes' addresses and the size changed."""
    subprocess.run(["nft", "-f", f"{PROJECT}/packaging/haproxy.nft"], check=True)
    with open(f"{PROJECT}/packaging/haproxy.cfg") as file:
        config = re.sub(r"node\d\.example\.com:6432 port 9432", f"{HOST}:{node.port} port {node.http}", file.read())
    site.spawn(["haproxy", "-db", "-q", "-f", site.write("haproxy.cfg", re.sub(r"maxconn \d+", "maxconn 100", config))])
    if not until(lambda: subprocess.check_output(["ss", "-Hltn", "sport", "5432"])):
        raise RuntimeError("HAProxy did not start")
    front = Endpoint()
    front.port = 5432
    return front


def case(site):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    server = site.postgres()
    server.sql(f"CREATE TABLE job AS SELECT repeat('x', 1000) AS body, false AS taken FROM generate_series(1, {ROWS})")
    node = site.proxy(server, "--drain-delay", "3s")
    client = start_haproxy(site, node).wire()

    client.send(Query("UPDATE job SET taken = true FROM pg_sleep(4) RETURNING body"))
    if not until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'")):
        raise RuntimeError("the statement did not start")
    if not CONTROL:
        node.signal(signal.SIGTERM)
    received = 0
    while (reply := client.read(upto="DZ")).end == "D":  # at about 1 MB/s
        received += 1
        time.sleep(0.001)

    taken = server.value("SELECT count(*) FROM job WHERE taken")
    expect(reply.ok and received == ROWS, f"{taken} rows were updated, and the client got {received} and then: {reply}")


if sys.argv[1:] != ["inside"]:  # the firewall rule and port 5432 stay in a network namespace of their own
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])
main(case)
