"""A reading is skipped in silence, since the one before it was held in the node and merged with a late time. That takes a reload of the server, and a later stall.

A device sends a row for each second, under a key of its ID and the rounded `now()`, with ON CONFLICT DO NOTHING. Its first row after the reload waits in the
node during a stall. It is not refused, and gets the time at which the stall has ended. The next reading, sent seconds after it, meets that key.

Control: no reload. The held row has its time of arrival, and both are stored.
Found by a model checking a record of clients under faults.
"""

import time

from rig import CONTROL, Query, expect, main

READING = "INSERT INTO reading (device, note) VALUES (1, '%s') ON CONFLICT DO NOTHING RETURNING extract(epoch FROM made)"


def case(site):
    server = site.postgres()
    server.sql("""CREATE TABLE reading (device int, second timestamptz DEFAULT date_trunc('second', now()), note text,
        made timestamptz DEFAULT now(), PRIMARY KEY (device, second))""")
    link = site.relay(server)
    node = site.proxy(link)
    client = node.wire()
    for _ in range(3):
        client.must(READING % "earlier")
        time.sleep(1)

    if not CONTROL:
        server.sql("SELECT pg_reload_conf()")
    time.sleep(1)
    link.up.clear()
    sent = time.time()
    client.send(Query(READING % "first"))
    time.sleep(3.1 - time.time() % 1)  # so that no second ends between the next steps
    link.up.set()
    first = client.read()
    gap, second = time.time() - sent, client.query(READING % "second")
    if first.code == "40001":
        return "it was refused"
    late = float(first.rows[0][0]) - sent
    stored = [note for (note,) in server.sql("SELECT note FROM reading WHERE note <> 'earlier' ORDER BY second")]
    expect(
        late < 1 and second.tags == ["INSERT 0 1"],
        f"the held row's now() is {late:.1f} s late; the one sent {gap:.1f} s after it got {second.tags}; stored: {stored}",
    )


main(case)
