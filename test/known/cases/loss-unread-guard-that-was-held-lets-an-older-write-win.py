"""A function executes a text from a table, so the node cannot read it. That sets a device's state only if now() is later than the stored time.
Each device reports twice, 50 ms apart, during a PAUSE. The calls start together, and some devices keep the older state, as they do directly if the link stalls for as long.

Who meets it: such a guard in SQL that is not in the function's text, in a database that has no key with a time.
Control: nothing is held, and each call is answered before the next is sent.
Shows by chance.
"""

import time

from rig import CONTROL, Query, expect, main

DEVICES = 8


def stale(server, endpoint, hold, release):
    server.sql(f"TRUNCATE state; INSERT INTO state SELECT generate_series(1, {DEVICES}), 0, '-infinity'")
    rounds = [[endpoint.wire() for _ in range(DEVICES)] for _ in range(2)]
    for client in rounds[0] + rounds[1]:
        client.must("SELECT report(0, 0)")
    if not CONTROL:
        hold()
    for value, clients in enumerate(rounds, 1):
        for device, client in enumerate(clients, 1):
            if CONTROL:
                client.must(f"SELECT report({device}, {value})")
            else:
                client.send(Query(f"SELECT report({device}, {value})"))
        time.sleep(0.05)  # the devices' own pace
    if not CONTROL:
        release()
    accepted = {device for device, client in enumerate(rounds[-1], 1) if CONTROL or client.read().ok}
    for client in [] if CONTROL else rounds[0]:
        client.read()
    return len(accepted.intersection(int(device) for (device,) in server.sql("SELECT device FROM state WHERE value < 2")))


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        "CREATE TABLE state (device int PRIMARY KEY, value int, at timestamptz)",
        "CREATE TABLE job AS SELECT 'UPDATE state SET value = $2, at = now() WHERE device = $1 AND at < now()' AS sql",
        "CREATE FUNCTION report(int, int) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT sql FROM job) USING $1, $2; END'",
    )
    link, node = site.relay(server), site.proxy(server, "--max-backends", "60")
    direct = stale(server, link, link.up.clear, link.up.set)
    proxied = stale(server, node, lambda: node.console("PAUSE"), lambda: node.console("RESUME"))
    counts = f"of {DEVICES} devices, {proxied} kept the older state after a pause, and {direct} directly behind a stalled link"
    expect(proxied == 0, counts)
    return counts


main(case)
