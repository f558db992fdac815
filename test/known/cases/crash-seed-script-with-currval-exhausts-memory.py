"""A seed script of 200 KB that calls currval() 4,000 times takes a node past 1 GB, where a memory cap kills it, if its connection has drawn from 400 sequences.

Directly the script runs in a tenth of a second. With no cap the server gets a text of over 500 MB: with half the sequences and a
quarter of the calls, its backend already grows to 1 GB.
Who meets it: plain use: a seed or import script that is sent as one query, on a connection that has inserted into many tables.
Control: the connection has drawn from one sequence only.
Shows by chance.
"""

import contextlib
import threading
import time

from rig import CONTROL, expect, main, same

CAP = 1024  # megabytes, as in packaging/kubernetes.yaml
TABLES, CALLS = 400, 4000


def cap_memory(node):
    with contextlib.suppress(OSError):  # the node has ended
        while node.megabytes() <= CAP:
            time.sleep(0.005)
        node.process.kill()


def case(site):
    server = site.postgres()
    server.sql(*(f"CREATE TABLE t{n} (id serial PRIMARY KEY, parent int)" for n in range(TABLES)), "CREATE TABLE child (parent int)")
    node = site.proxy(server, env={"GOMEMLIMIT": f"{CAP * 9 // 10}MiB"})
    threading.Thread(target=cap_memory, args=(node,), daemon=True).start()
    script, last = "INSERT INTO child VALUES (currval('t0_id_seq'));" * CALLS, []
    bystander = node.wire()
    for endpoint in (server, node):
        client = endpoint.wire(timeout=60)
        for n in reversed(range(1 if CONTROL else TABLES)):
            client.must(f"INSERT INTO t{n} (parent) VALUES (0)")
        last.append(client.query(script))
    other = bystander.query("SELECT 2")
    expect(node.alive() and other.ok, f"the node grew past {CAP} MB and was killed; another client got: {other}")
    same(*((len(reply.tags), reply.code, reply.end) for reply in last))


main(case)
