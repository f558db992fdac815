"""A function inserts a reading with DO NOTHING, under a key of the device and now() in hundredths of a second. Five calls come 15 ms apart during a PAUSE.
A running server stores all. Through the node they start together, and some are dropped, as they are directly if the link stalls for as long.

Who meets it: such a key behind a function, in a hold that is too short for a refusal.
Control: the key keeps its microseconds.
Shows by chance.
"""

import time

from rig import CONTROL, Query, expect, main

CALLS = 5


def dropped(server, endpoint, hold, release):
    clients = [endpoint.wire() for _ in range(CALLS)]
    for client in clients:
        client.must("SELECT report(0)")
    hold()
    for client in clients:
        client.send(Query("SELECT report(1)"))
        time.sleep(0.015)  # the device's own pace
    release()
    accepted = sum(client.read().ok for client in clients)
    return accepted - len(server.sql("DELETE FROM reading WHERE device = 1 RETURNING 1"))


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        f"CREATE TABLE reading (device int, at timestamp{'' if CONTROL else '(2)'} DEFAULT now(), PRIMARY KEY (device, at))",
        "CREATE FUNCTION report(int) RETURNS void LANGUAGE sql AS 'INSERT INTO reading VALUES ($1) ON CONFLICT DO NOTHING'",
    )
    link, node = site.relay(server), site.proxy(server)
    direct = dropped(server, link, link.up.clear, link.up.set)
    proxied = dropped(server, node, lambda: node.console("PAUSE"), lambda: node.console("RESUME"))
    expect(proxied == 0, f"of {CALLS} readings, {proxied} were dropped in a pause, and {direct} directly behind a stalled link")


main(case)
