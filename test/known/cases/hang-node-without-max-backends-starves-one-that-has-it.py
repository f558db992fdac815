"""A busy node without `max-backends` leaves no room for a quiet one that has it, or for one of 0.1.0; when that gets busy too, its statements wait or get 53300.

Control: neither node has the setting.
"""

import time

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres(max_connections=60)
    server.sql("CREATE ROLE app LOGIN")
    quiet, busy = site.proxy(server, "--backend-wait", "3s", *(() if CONTROL else ("--max-backends", 24))), site.proxy(server)
    time.sleep(2)
    hogs, clients = [busy.wire(user="app") for _ in range(60)], [quiet.wire(user="app") for _ in range(16)]
    for hog in hogs:
        hog.send(Query("SELECT pg_sleep(30)"))
    time.sleep(3)
    for client in clients:
        client.send(Query("SELECT pg_sleep(6)"))
    codes = [client.read().code for client in clients]
    expect(not any(codes), f"16 statements on the node that was quiet got {codes}")


main(case)
