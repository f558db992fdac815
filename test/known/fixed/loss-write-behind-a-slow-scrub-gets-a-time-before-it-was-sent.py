"""A client has its answer, and the scrub of its backend stalls. Meanwhile the application writes a state by another connection, and then a newer one
by the first, under the guard WHERE state.at < EXCLUDED.at. The node dated that one back to the start of the stall, so it was skipped.

Control: the scrub does not stall.
"""

import threading
import time

from rig import CONTROL, Query, main, same

UPSERT = "INSERT INTO state VALUES (1, {}) ON CONFLICT (device) DO UPDATE SET value = EXCLUDED.value, at = EXCLUDED.at WHERE state.at < EXCLUDED.at"


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE state (device int PRIMARY KEY, value int, at timestamptz DEFAULT now())")
    link, stalled, released = site.relay(server), threading.Event(), threading.Event()
    client, other = site.proxy(link).wire(), server.wire()
    client.must(UPSERT.format(0))

    def inspect(direction, data):
        if direction == "up" and b"RESET ALL" in data and not CONTROL:
            stalled.set()
            released.wait()
        return True

    link.inspect = inspect
    client.must("SET work_mem = '5MB'; SELECT 1")
    assert CONTROL or stalled.wait(60)
    time.sleep(0.2)  # the stimulus: longer than the node can be off about the server's clock
    other.must(UPSERT.format(1))
    client.send(Query(UPSERT.format(2)))
    released.set()
    same(["INSERT 0 1"], client.read().tags, "the newest write's count")


main(case)
