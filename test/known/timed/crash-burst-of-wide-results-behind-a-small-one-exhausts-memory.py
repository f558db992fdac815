"""3,000 clients each send 8 updates under one Sync that return rows of 60 KB, after the form's last result was small. The node grows far past its memory limit.

Control: the table has no-merge.
"""

import resource
import threading

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

CLIENTS, LIMIT, SQL = 3000, 200, "UPDATE docs SET n = n + 1 WHERE id = $1 RETURNING *"


def unit(first):
    return b"".join(Parse(SQL) + Bind(first + i) + Execute() for i in range(8)) + SYNC


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    pg = site.postgres(fsync="off")
    pg.sql(
        "CREATE TABLE docs (id int PRIMARY KEY, n int, body text)",
        f"INSERT INTO docs SELECT g, 0, repeat('x', CASE WHEN g < 8 THEN 10 ELSE 60000 END) FROM generate_series(0, {8 * CLIENTS + 8}) g",
        "ANALYZE docs",
    )
    node = site.proxy(pg, "--max-backends", 20, *(["--no-merge", "docs"] if CONTROL else []), env={"GOMEMLIMIT": f"{LIMIT}MiB"})
    clients, answers = [node.wire(timeout=60) for _ in range(CLIENTS)], set()
    for _ in range(50):
        clients[0].send(unit(0)).read()

    def read(client):
        reply = client.read()
        answers.add((reply.ok, len(reply.rows)))

    for client, request in [(client, unit(8 * i)) for i, client in enumerate(clients, 1)]:
        client.send(request)
    threads = [threading.Thread(target=read, args=(client,)) for client in clients]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    assert answers == {(True, 8)}, answers
    with open(f"/proc/{node.process.pid}/status") as status:
        peak = next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))
    expect(peak < LIMIT * 1.25, f"the node took {peak} MB under a limit of {LIMIT}")
    return f"{peak} MB"


main(case)
