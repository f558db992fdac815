"""A function executes a text from a table, so the node cannot read it. That sets a device's state only if now() is later than the stored time.
Each device reports twice, 50 ms apart, during a PAUSE. The calls started together, and some devices kept the older state. The node may refuse one instead, which must then have no effect.

Who meets it: such a guard in SQL that is not in the function's text, in a database that has no key with a time.
Control: nothing is held, and each call is answered before the next is sent.
"""

import time

from rig import CONTROL, Query, expect, main, same

DEVICES = 8


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        "CREATE TABLE state (device int PRIMARY KEY, value int, at timestamptz)",
        f"INSERT INTO state SELECT generate_series(1, {DEVICES}), 0, '-infinity'",
        "CREATE TABLE job AS SELECT 'UPDATE state SET value = $2, at = now() WHERE device = $1 AND at < now()' AS sql",
        "CREATE FUNCTION report(int, int) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT sql FROM job) USING $1, $2; END'",
    )
    node = site.proxy(server, "--max-backends", "60", "--max-hold", "1s")
    calls = [(device, value, node.wire()) for value in (1, 2) for device in range(1, DEVICES + 1)]
    for _, _, client in calls:
        client.insist(Query("SELECT report(0, 0)"))
    if not CONTROL:
        node.console("PAUSE")
    replies = []
    for device, value, client in calls:
        client.send(Query(f"SELECT report({device}, {value})"))
        if CONTROL:
            replies.append(client.read())
        if device == DEVICES:
            time.sleep(0.05)  # the devices' own pace
    if not CONTROL:
        node.console("RESUME")
        replies = [client.read() for _, _, client in calls]
    expect(all(reply.ok or reply.code == "40001" for reply in replies), f"{replies}")
    newest = dict.fromkeys(range(1, DEVICES + 1), 0) | {device: value for (device, value, _), reply in zip(calls, replies) if reply.ok}
    stored = {int(device): int(value) for device, value in server.sql("SELECT device, value FROM state")}
    expect(stored == newest, f"the newest accepted states are {newest}, and the stored ones {stored}")
    for device, _, client in calls[:DEVICES]:
        client.insist(Query(f"SELECT report({device}, 3)"))
    same([("3",)], server.sql("SELECT DISTINCT value FROM state"), "the states after later calls")


main(case)
