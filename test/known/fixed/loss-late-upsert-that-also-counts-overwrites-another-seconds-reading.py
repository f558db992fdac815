"""Two writes that the judge of late times lets through, in transactions that a PAUSE has held. All are confirmed, and none gets 40001.
 - ON CONFLICT (device, at) DO UPDATE SET value = excluded.value, revision = readings.revision + 1, under a key in seconds: three readings that were sent 1.1 s apart
   get one second, and two values are lost. The manual exempts only "an upsert that only adds to a counter"; this one also overwrites.
 - UPDATE .. SET at = now() WHERE coalesce(at, now() - interval '1 day') < now(): an older state overwrites a newer one.
0.4.0 has both too.

Control: the upsert has no counter, and the guard is coalesce(at, '-infinity') < now().
Found by a model testing the fixes for late times.
"""

import time

from rig import CONTROL, Query, expect, main

UPSERT = "INSERT INTO readings (device, value) VALUES (1, {}) ON CONFLICT (device, at) DO UPDATE SET value = excluded.value" + (
    "" if CONTROL else ", revision = readings.revision + 1"
)
FLOOR = "'-infinity'" if CONTROL else "now() - interval '1 day'"
REPORT = f"UPDATE state SET value = '{{}}', at = now() WHERE device = 1 AND coalesce(at, {FLOOR}) < now()"


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        "CREATE TABLE readings (device int, value int, revision int DEFAULT 0, at timestamp(0) DEFAULT now(), UNIQUE (device, at))",
        "CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz); INSERT INTO state VALUES (1)",
    )
    node = site.proxy(server)
    reporter, *clients = [node.wire() for _ in range(4)]
    node.console("PAUSE")
    reporter.send(Query(f"BEGIN; {REPORT.format('older')}; COMMIT"))
    for value, client in enumerate(clients):
        time.sleep(1.1 if value else 0)
        client.send(Query(f"BEGIN; {UPSERT.format(value)}; COMMIT"))
    server.sql(REPORT.format("newer"))  # as through another node
    node.console("RESUME")
    replies = [client.read() for client in (reporter, *clients)]
    assert all(reply.ok or reply.code == "40001" for reply in replies), replies
    confirmed = {str(value) for value, reply in enumerate(replies[1:]) if reply.ok}
    lost, state = confirmed - {value for (value,) in server.sql("SELECT value FROM readings")}, server.value("SELECT value FROM state")
    expect(not lost and state == "newer", f"confirmed readings that are lost: {sorted(lost)}; the state is the {state} one")
    node.wire().insist(Query(f"BEGIN; {REPORT.format('newest')}; {UPSERT.format(9)}; COMMIT"))
    expect(server.sql("SELECT FROM state s, readings r WHERE s.value = 'newest' AND r.value = 9"), "later writes are not stored")


main(case)
