"""A node has planned UPDATE .. WHERE at < now(), and uses it all the time. Guards on max-insert-forms other tables then empty its memory of compared
columns. An unguarded SET at = now() that waits behind a lock now stores its flush's time, and a newer guarded write skips the row.

Control: there are 20 other tables.
Found by a model trying suspected losses.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

DEVICES, OTHERS = 130, 20 if CONTROL else 105
STAMP = "UPDATE state SET value = $2, at = now() WHERE device = $1"
GUARDED = STAMP + " AND at < now()"


def skipped(server, endpoint):
    server.sql("TRUNCATE state", f"INSERT INTO state SELECT generate_series(0, {DEVICES}), 'first', '2020-01-01'")
    clients, newer, migration = [endpoint.wire() for _ in range(DEVICES)], endpoint.wire(), server.wire()
    for other in range(OTHERS):
        assert newer.execute(GUARDED, 0, "warm").ok
        assert newer.execute(GUARDED.replace("state", f"other{other}"), 0, "warm").ok
    for _ in range(3):
        assert clients[0].execute(STAMP, 0, "warm").ok and newer.execute(GUARDED, 0, "warm").ok
    migration.must("BEGIN; LOCK state")
    for device, client in enumerate(clients, 1):
        client.send(Parse(STAMP), Bind(device, "older"), Execute(), SYNC)
    time.sleep(1.5)
    newer.must("BEGIN; SELECT now()")
    time.sleep(0.3)
    migration.must("COMMIT")
    assert all((reply := client.read()).ok or reply.code == "40001" for client in clients), reply  # a clear refusal would do
    assert all(newer.execute(GUARDED, device, "newer").ok for device in range(1, DEVICES + 1))
    newer.must("COMMIT")
    for client in clients:
        client.close()
    return int(server.value("SELECT count(*) FROM state WHERE value = 'older'"))


def case(site):
    server = site.postgres(fsync="off", max_connections=300, autovacuum="off")
    server.sql(*(f"CREATE TABLE {name} (device int PRIMARY KEY, value text, at timestamptz)" for name in ["state", *(f"other{n}" for n in range(OTHERS))]))
    assert skipped(server, server) == 0, "the machine is too busy to keep the pace"
    lost = skipped(server, site.proxy(server, "--max-insert-forms", 100))
    expect(lost == 0, f"the newer write skipped {lost} of {DEVICES} rows, which keep a state that was sent 1.5 s before it; directly none")


main(case)
