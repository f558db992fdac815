"""An upsert takes the whole proposed row by the usual idiom, SET (..) = ROW(EXCLUDED.*), WHERE state.at < EXCLUDED.at, and at defaults to now(). It passes
through. It is held by a PAUSE of its node, while a newer state is confirmed through another node. After RESUME it runs with a late time, and overwrites
the newer state. Its client gets success, where the node promises 40001.

Control: the same list is written out, as (EXCLUDED.device, EXCLUDED.value, EXCLUDED.at). The node then refuses it.
Found by a model testing merged writes.
"""

import time

from rig import CONTROL, Query, expect, main, same

SCHEMA = ["CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz DEFAULT now())"]
ROW = "(EXCLUDED.device, EXCLUDED.value, EXCLUDED.at)" if CONTROL else "ROW(EXCLUDED.*)"


def report(value):
    insert = f"INSERT INTO state (device, value) VALUES (1, '{value}')"
    return Query(f"{insert} ON CONFLICT (device) DO UPDATE SET (device, value, at) = {ROW} WHERE state.at < EXCLUDED.at")


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*SCHEMA)
    held, other = site.proxy(server), site.proxy(server)
    older, newer = held.wire(), other.wire()
    older.insist(report("warm"))
    held.console("PAUSE")
    older.send(report("older"))
    time.sleep(1.5)
    newer.insist(report("newer"))
    held.console("RESUME")
    reply = older.read()
    assert reply.ok or reply.code == "40001", reply
    value = server.value("SELECT value FROM state")
    expect(value == "newer", f"the write that was sent 1.5 s earlier got {reply.tags}, and the stored state is {value!r}")
    same(["INSERT 0 1"], older.insist(report("newest")).tags, "a later write")


main(case)
