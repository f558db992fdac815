"""An upsert under a key in seconds that replaces a document by "doc = t.doc - 'error' || excluded.doc" passes for a counter. So does one that keeps only
a second's first value by a CASE on another column. Two that are sent 1.2 s apart in a pause meet in one row, and one value is lost with no error.

Control: there is no pause.
Found by a model testing merged writes and the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main, until

SETUP = [
    "CREATE TABLE status (k int, at timestamp(0) DEFAULT now(), doc jsonb, v int, n int DEFAULT 1, UNIQUE (k, at))",
]
WRITES = [
    (
        "INSERT INTO status (k, doc) VALUES (1, '{\"v\": @}') ON CONFLICT (k, at) DO UPDATE SET doc = status.doc - 'error' || excluded.doc",
        "SELECT doc->>'v' FROM status WHERE k = 1",
    ),
    (
        "INSERT INTO status (k, v) SELECT 2, @ ON CONFLICT (k, at) DO UPDATE SET v = CASE WHEN status.n < 1 THEN status.v + excluded.v ELSE status.v END, n = status.n + 1",
        "SELECT v FROM status WHERE k = 2",
    ),
]


def case(site):
    server = site.postgres()
    server.sql(*SETUP)
    node = site.proxy(server)
    for sql, _ in WRITES:
        until(lambda sql=sql: node.wire().query(sql.replace("@", "0")).ok)
    early, late = [node.wire() for _ in WRITES], [node.wire() for _ in WRITES]
    time.sleep(1.1)
    if not CONTROL:
        node.console("PAUSE")
    for client, (sql, _) in zip(early, WRITES):
        client.send(Query(sql.replace("@", "1")))
    time.sleep(1.2)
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
