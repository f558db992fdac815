"""Sixteen tiny upserts that each return a stored value of 30 MB make the node hold them all: it grows by hundreds of megabytes.

Control: the same rows are returned by an UPDATE, which passes through and is streamed.
"""

import concurrent.futures

from rig import CONTROL, expect, main

CLIENTS, WIDTH = 16, 30_000_000


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql(
        "CREATE TABLE document (id int PRIMARY KEY, views int, body text)",
        f"INSERT INTO document SELECT n, 0, repeat('x', {WIDTH}) FROM generate_series(1, {CLIENTS}) n",
    )
    update = "UPDATE document SET views = views + 1 WHERE id = $1 RETURNING body"
    upsert = "INSERT INTO document (id, views) VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET views = document.views + 1 RETURNING body"

    def peak():
        with open(f"/proc/{node.process.pid}/status") as status:
            return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))

    def view(n):
        reply = node.wire(timeout=60).execute(update if CONTROL else upsert, n + 1)
        expect(reply.ok and [len(row[0]) for row in reply.rows] == [WIDTH], f"the statement gave {reply.gist[1:]}")

    before = peak()
    with concurrent.futures.ThreadPoolExecutor(CLIENTS) as threads:
        list(threads.map(view, range(CLIENTS)))
    grown = peak() - before
    expect(grown < 200, f"the node grew by {grown} MB for results of {CLIENTS * WIDTH >> 20} MB in all")
    return f"grew by {grown} MB"


main(case)
