"""A function sets a device's state only WHERE at < now(). Its caller may not read pg_proc. A migration holds the table, more clients wait than the node
has backends, and 2 s later a newer state is stored. Directly each call has the time at which it came, so the newer state stays. Through a node the held
calls get a late time and overwrite it, with no 40001.

Control: pg_proc is readable, and the held calls get 40001.
Found by a model trying suspected losses.
"""

import time

from rig import CONTROL, Query, expect, main

CROWD, DEVICES = 110, 8
SCHEMA = """CREATE ROLE app LOGIN; CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz); GRANT ALL ON state TO app;
CREATE FUNCTION report(int, text) RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE state SET value = $2, at = now() WHERE device = $1 AND at < now(); END'"""


def stale(server, endpoint):
    server.sql("TRUNCATE state", f"INSERT INTO state SELECT generate_series(1, {DEVICES}), 'first', '2020-01-01'")
    crowd, devices = ([endpoint.wire(user="app") for _ in range(count)] for count in (CROWD, DEVICES))
    migration = server.wire()
    migration.must("BEGIN; LOCK state")
    for client in crowd:
        client.send(Query("BEGIN; LOCK state IN ROW SHARE MODE; COMMIT"))
    time.sleep(4)
    for device, client in enumerate(devices, 1):
        client.send(Query(f"SELECT report({device}, 'older')"))
    time.sleep(2)
    migration.must("UPDATE state SET value = 'newer', at = clock_timestamp(); COMMIT")
    replies = [client.read() for client in devices + crowd]
    assert all(reply.ok or reply.code == "40001" for reply in replies), replies
    for client in crowd + devices:
        client.close()
    return int(server.value("SELECT count(*) FROM state WHERE value = 'older'"))


def case(site):
    server = site.postgres(fsync="off", max_connections=300)
    server.sql(SCHEMA, "" if CONTROL else "REVOKE SELECT ON pg_proc FROM PUBLIC")
    assert stale(server, server) == 0, "the machine is too busy to keep the pace"
    lost = stale(server, site.proxy(server))
    expect(lost == 0, f"{lost} of {DEVICES} devices end with a state that was sent 2 s before their newest; directly none does")


main(case)
