"""A function inserts ON CONFLICT DO NOTHING under the key (device, nextval('s') % 2, date_trunc('second', now())). A migration holds the table, and
more callers wait than the node has backends. One device reports four times, 1.1 s apart. Directly all four are stored. Through a node they start in one
second, at least one is skipped, and none gets 40001. In a PAUSE the same happens with a key of date_trunc('second', uuid_extract_timestamp(uuidv7())),
with WHERE .. NOT IN, and with EXCEPTION WHEN integrity_constraint_violation.

Control: the bucket is a constant, and the held calls get 40001.
Found by a model trying suspected losses.
"""

import time

from rig import CONTROL, Query, expect, main

CROWD, READINGS = 110, 4
BUCKET = "0" if CONTROL else "nextval('s') % 2"
SCHEMA = f"""CREATE SEQUENCE s; CREATE TABLE readings (device int, bucket int, at timestamptz, value int, PRIMARY KEY (device, bucket, at));
CREATE FUNCTION report(int, int) RETURNS void LANGUAGE plpgsql AS
$$BEGIN INSERT INTO readings VALUES ($1, {BUCKET}, date_trunc('second', now()), $2) ON CONFLICT DO NOTHING; END$$"""


def lost(server, endpoint):
    server.sql("TRUNCATE readings")
    crowd, device, migration = [endpoint.wire() for _ in range(CROWD)], [endpoint.wire() for _ in range(READINGS)], server.wire()
    crowd[0].query("SELECT report(-1, 0)")
    migration.must("BEGIN; LOCK readings")
    for number, client in enumerate(crowd, 1):
        client.send(Query(f"SELECT report({number}, 0)"))
    time.sleep(3)
    for value, client in enumerate(device):
        client.send(Query(f"SELECT report(0, {value})"))
        time.sleep(1.1)
    time.sleep(1.05 - time.time() % 1)
    migration.must("COMMIT")
    replies = [client.read() for client in device + crowd]
    assert all(reply.ok or reply.code == "40001" for reply in replies), replies
    for client in crowd + device:
        client.close()
    stored = {int(value) for (value,) in server.sql("SELECT value FROM readings WHERE device = 0")}
    return [value for value in range(READINGS) if replies[value].ok and value not in stored]


def case(site):
    server = site.postgres(fsync="off", max_connections=300)
    server.sql(SCHEMA)
    assert not lost(server, server), "the machine is too busy to keep the pace"
    missing = lost(server, site.proxy(server))
    expect(not missing, f"the readings {missing} of {READINGS} were confirmed and are not stored; directly all are")


main(case)
