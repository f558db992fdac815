"""A reading is skipped in silence, since the transaction before it was held for a second or more after it had got its backend, and was not refused.

A pipeline has BEGIN, a known insert, one that is new to the node, and COMMIT. The node sends none of it until it has looked the new table up on another backend.
That wait counts as no hold. So the row gets a late `now()` under a key with a rounded time, and the next reading, sent over a second after it, meets that key.

Control: the role has no limit, so the look-up does not wait.
Found by a model checking a record of clients under faults.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

AUDIT = "INSERT INTO audit VALUES ($1)"
READING = "INSERT INTO reading (device, note) VALUES (1, $1) ON CONFLICT DO NOTHING RETURNING extract(epoch FROM now())"


def run(sql, *values):
    return Parse(sql) + Bind(*values) + Execute()


def attempt(site):
    server = site.postgres()
    server.sql(f"""CREATE ROLE app LOGIN CONNECTION LIMIT {-1 if CONTROL else 3}; CREATE TABLE audit (note text);
        CREATE TABLE reading (device int, second timestamptz DEFAULT date_trunc('second', now()), note text, PRIMARY KEY (device, second));
        GRANT ALL ON audit, reading TO app""")
    node = site.proxy(server)
    client, others = node.wire("app"), [node.wire("app") for _ in range(2)]
    for _ in range(3):
        client.send(run("BEGIN"), run(AUDIT, "earlier"), run("COMMIT"), SYNC).read()
    for other in others:
        other.must("BEGIN; SELECT count(*) FROM audit")

    time.sleep(1.05 - time.time() % 1)  # just after a second has begun
    sent = time.time()
    first = client.send(run("BEGIN"), run(AUDIT, "first"), run(READING, "first"), run("COMMIT"), SYNC).read()
    if first.code == "40001":
        return
    time.sleep(max(0, sent + 1.1 - time.time()))
    gap, second = time.time() - sent, client.send(run("BEGIN"), run(READING, "second"), run("COMMIT"), SYNC).read()
    late, stored = float(first.rows[0][0]) - sent, server.sql("SELECT note FROM reading ORDER BY second")
    skipped = "INSERT 0 0" in second.tags
    expect(late < 0.9 or not skipped, f"the first row's now() is {late:.1f} s late; the one sent {gap:.1f} s after it got {second.tags}; stored: {stored}")


def case(site):
    for _ in range(5):  # on busy cores the wait for the backend itself may have either row refused
        attempt(site)


main(case)
