"""In a COPY of over a thousand narrow rows, the last rows' now() is later than their own clock_timestamp(), by up to some hundred
microseconds, and at times than their commit. Directly neither can be, so a duration between two such columns is never negative.

Who meets it: contrived. It takes thousands of clients, a table with no index, and a quick server. A slow machine may not show it.
Control: 100 clients.
"""

import resource
import signal
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

CLIENTS, SECONDS = (100, 10) if CONTROL else (4000, 70)


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (8192, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    server = site.postgres(track_commit_timestamp="on")
    server.sql("CREATE TABLE hit (page int, began timestamptz DEFAULT now(), stored timestamptz DEFAULT clock_timestamp())")
    node = site.proxy(server)
    clients, reader = [node.wire() for _ in range(CLIENTS)], server.wire()
    for client in clients:
        client.send(Parse("INSERT INTO hit (page) VALUES ($1)", "hit"), SYNC).read()
    insert = Bind(1, statement="hit") + Execute() + SYNC
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        node.signal(signal.SIGSTOP)  # so that the rows arrive together
        for client in clients:
            client.send(insert)
        node.signal(signal.SIGCONT)
        assert all(client.read().ok for client in clients)
        ((rows, most, late),) = reader.must(
            "WITH gone AS (DELETE FROM hit RETURNING *, pg_xact_commit_timestamp(xmin) AS committed) "
            "SELECT count(*), max(began - stored), count(*) FILTER (WHERE began > committed) FROM gone WHERE began > stored"
        )
        expect(rows == "0", f"{rows} rows began up to {most} after they were stored, and {late} of them after their commit")


main(case)
