"""An upsert under a key in seconds keeps the stored value, and fills it only if that is NULL. Since its stand-in has a minus sign, it counts as a counter.
Of two readings that are sent 1.6 s apart in a pause, one is confirmed and dropped.

Control: there is no pause.
Found by a model testing the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main

SETUP = ["CREATE TABLE weighing (k int, gross int, tare int, net int, at timestamp(0) DEFAULT now(), UNIQUE (k, at))"]
WRITES = [
    (
        "INSERT INTO weighing AS w (k, gross, tare, net) SELECT k, 10 + @, 10, @ FROM unnest(ARRAY[1]) k ON CONFLICT (k, at) DO UPDATE SET net = coalesce(w.net, excluded.gross - excluded.tare)",
        "SELECT net FROM weighing",
    ),
]


def case(site):
    server = site.postgres()
    server.sql(*SETUP)
    node = site.proxy(server)
    for sql, _ in WRITES:
        node.wire().insist(Query(sql.replace("@", "0")))
    early, late = [node.wire() for _ in WRITES], [node.wire() for _ in WRITES]
    time.sleep(1.6)
    if not CONTROL:
        node.console("PAUSE")
    for client, (sql, _) in zip(early, WRITES):
        client.send(Query(sql.replace("@", "1")))
    time.sleep(1.6)
    for client, (sql, _) in zip(late, WRITES):
        client.send(Query(sql.replace("@", "2")))
    if not CONTROL:
        time.sleep(1.05 - time.time() % 1)  # so that all run within one second
        node.console("RESUME")
    lost = []
    for one, two, (sql, read) in zip(early, late, WRITES):
        confirmed = {value for value, client in (("1", one), ("2", two)) if client.read().ok}
        if confirmed - {row[0] for row in server.sql(read)}:
            lost.append(sql)
    expect(not lost, f"confirmed, and lost in silence: {lost}")


main(case)
