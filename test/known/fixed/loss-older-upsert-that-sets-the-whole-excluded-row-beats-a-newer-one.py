"""An upsert takes the whole proposed row by the usual idiom, SET (..) = ROW(EXCLUDED.*), WHERE state.at < EXCLUDED.at, and at defaults to now(). It passes
through. It is held by a PAUSE of its node, while a newer state is confirmed through another node. After RESUME it runs with a late time, and overwrites
the newer state. Its client gets success, where the node promises 40001.

Control: the same list is written out, as (EXCLUDED.device, EXCLUDED.value, EXCLUDED.at). The node then refuses it.
Found by a model testing merged writes.
"""

import time

from rig import CONTROL, Query, expect, main

SCHEMA = ["CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz DEFAULT now())"]
ROW = "(EXCLUDED.device, EXCLUDED.value, EXCLUDED.at)" if CONTROL else "ROW(EXCLUDED.*)"


def report(client, value):
    insert = f"INSERT INTO state (device, value) VALUES (1, '{value}')"
    return client.send(Query(f"{insert} ON CONFLICT (device) DO UPDATE SET (device, value, at) = {ROW} WHERE state.at < EXCLUDED.at"))


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*SCHEMA)
    held, other = site.proxy(server), site.proxy(server)
    older, newer = held.wire(), other.wire()

    def confirmed(client, value):
        while (reply := report(client, value).read()).code == "40001":  # a busy machine has held it
            client.query("ROLLBACK")
        assert reply.ok, reply

    confirmed(older, "warm")
    held.console("PAUSE")
    report(older, "older")
    time.sleep(1.5)
    confirmed(newer, "newer")
    held.console("RESUME")
    reply = older.read()
    assert reply.ok or reply.code == "40001", reply
    value = server.value("SELECT value FROM state")
    expect(value == "newer", f"the write that was sent 1.5 s earlier got {reply.tags}, and the stored state is {value!r}")


main(case)
