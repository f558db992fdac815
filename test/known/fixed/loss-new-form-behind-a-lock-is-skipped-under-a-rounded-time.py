"""A node first sees an insert while its table is locked, so it cannot plan it. The key has the time in whole seconds. Three transactions come 1.1 s apart
during a PAUSE. Directly all are stored. Through the node they started together, and some were dropped. It may refuse one instead.

Control: the key keeps its microseconds.
"""

import select
import time

from rig import CONTROL, Query, expect, main, same, until


def case(site):
    server = site.postgres(fsync="off")
    server.sql(f"CREATE TABLE reading (device int, at timestamp{'' if CONTROL else '(0)'} DEFAULT now(), PRIMARY KEY (device, at))")
    node, migration = site.proxy(server, "--max-hold", "1s"), server.wire()
    clients = [node.wire() for _ in range(3)]
    migration.must("BEGIN; LOCK reading")
    node.console("PAUSE")
    for client in clients:
        client.send(Query("BEGIN; INSERT INTO reading VALUES (1) ON CONFLICT DO NOTHING; COMMIT"))
        time.sleep(1.1)  # the device's own pace
    node.console("RESUME")
    waiting = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%COMMIT'"
    until(lambda: len(server.sql(waiting)) == len(clients) or select.select([client.socket for client in clients], [], [], 0)[0], 60)
    migration.must("COMMIT")
    replies = [client.read() for client in clients]
    same([], [reply for reply in replies if not reply.ok and (CONTROL or reply.code != "40001")], "other errors")
    same(sum(reply.ok for reply in replies), int(server.value("SELECT count(*) FROM reading")), "readings that were confirmed, and stored")
    later = node.wire().insist(Query("BEGIN; INSERT INTO reading VALUES (2) ON CONFLICT DO NOTHING; COMMIT"))
    expect("INSERT 0 1" in later.tags, f"a later transaction gets {later}")


main(case)
