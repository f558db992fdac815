"""Thirty tables of readings are keyed by a device and a timestamptz(0). Each gets four single inserts with DO NOTHING, 1.3 s apart, during a
pause of a node that has not yet seen those statements. Directly all 120 are stored. Through the node about half get INSERT 0 0.

Who meets it: a node that was started shortly before a pause or outage. Five tables were enough on a busy machine. 30c8bcd7 and f9b920d lose more.
Control: the statements have run before the pause.
"""

import collections
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

TABLES, INSERT = 30, "INSERT INTO readings_{} VALUES ($1) ON CONFLICT DO NOTHING"


def answers(server, endpoint, device):
    rounds, paused = [[endpoint.wire() for _ in range(TABLES)] for _ in range(4)], endpoint is not server
    for table in range(TABLES if CONTROL else 0):
        assert rounds[0][table].execute(INSERT.format(table), 100 + device).ok
    if paused:
        endpoint.console("PAUSE")
    replies = []
    for n, clients in enumerate(rounds, 2 if CONTROL else 1):
        for table, client in enumerate(clients):
            client.send(Parse(INSERT.format(table)), Bind(device), Execute(), SYNC)
        if paused:
            endpoint.await_writes(n * TABLES)
        else:
            replies += [(client.read(), client.close())[0] for client in clients]
        time.sleep(1.3)
    if paused:
        endpoint.console("RESUME")
        replies = [(client.read(), client.close())[0] for clients in rounds for client in clients]
    return dict(collections.Counter(reply.code or reply.tags[0] for reply in replies))


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*(f"CREATE TABLE readings_{n} (device int, at timestamptz(0) DEFAULT now(), PRIMARY KEY (device, at))" for n in range(TABLES)))
    same(answers(server, server, 1), answers(server, site.proxy(server), 2), "readings that were sent 1.3 s apart")


main(case)
