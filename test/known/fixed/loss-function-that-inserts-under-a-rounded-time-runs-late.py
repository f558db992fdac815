"""A function inserts a reading with DO NOTHING, under a key of the device and now() in whole seconds. Three calls come 1.1 s apart while
transactions have all of the node's backends. Directly all are stored. Through the node they started together, and some were dropped.
The node may refuse one instead.

Who meets it: such a key behind a function, in a pause or while all backends are busy.
Control: the key keeps its microseconds.
"""

import time

from rig import CONTROL, Query, expect, main, same


def stored(server, endpoint):
    server.sql("DELETE FROM reading")
    holders, clients = [endpoint.wire() for _ in range(4)], [endpoint.wire() for _ in range(3)]
    for holder in holders:
        holder.send(Query("BEGIN; SELECT count(*) FROM reading"))
    for client in clients:
        client.send(Query("SELECT report(1)"))
        time.sleep(1.1)  # the device's own pace
    for holder in holders:
        holder.send(Query("COMMIT"))
    refused = sum(client.read().code == "40001" and not CONTROL for client in clients)
    count = len(server.sql("DELETE FROM reading RETURNING 1"))
    clients[0].insist(Query("SELECT report(1)"))
    expect(server.sql("TABLE reading"), "a later reading is not stored")
    return count + refused


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        f"CREATE TABLE reading (device int, at timestamp{'' if CONTROL else '(0)'} DEFAULT now(), PRIMARY KEY (device, at))",
        "CREATE FUNCTION report(int) RETURNS void LANGUAGE sql AS 'INSERT INTO reading VALUES ($1) ON CONFLICT DO NOTHING'",
    )
    same(stored(server, server), stored(server, site.proxy(server, "--max-hold", "1s", "--max-backends", "4")), "readings that are stored or refused")


main(case)
