"""A table lets the last writer win by the usual trigger: IF NEW.at <= OLD.at THEN RETURN NULL. Clients send UPDATE .. SET at = now() by key, while a
migration holds the table. A second later another client writes a newer state. Directly each update has the time at which it came, so the newer state
stays in whatever order they get the lock. Through a node the updates merge, and get the time of their flush, behind the lock. They pass the trigger
and overwrite the newer state. Every client gets success, and none gets 40001.

Control: the same test stands in the statement's WHERE, and the node then gives the rows their time of arrival.
Found by a model testing merged writes.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

DEVICES = 130
GUARD = """CREATE FUNCTION last_wins() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.at <= OLD.at THEN RETURN NULL; END IF; RETURN NEW; END$$;
CREATE TRIGGER last_wins BEFORE UPDATE ON state FOR EACH ROW EXECUTE FUNCTION last_wins()"""
REPORT = "UPDATE state SET value = $2, at = now() WHERE device = $1" + (" AND at < now()" if CONTROL else "")


def stale(server, endpoint):
    server.sql("TRUNCATE state", f"INSERT INTO state SELECT generate_series(0, {DEVICES}), 'first', '2020-01-01'")
    clients, migration, newer = [endpoint.wire() for _ in range(DEVICES)], server.wire(), server.wire()
    assert clients[0].execute(REPORT, 0, "warm").ok
    migration.must("BEGIN; LOCK state")
    for device, client in enumerate(clients, 1):
        client.send(Parse(REPORT), Bind(device, "older"), Execute(), SYNC)
    time.sleep(1.5)
    newer.send(Parse("UPDATE state SET value = 'newer', at = now() WHERE at < now()"), Bind(), Execute(), SYNC)
    time.sleep(0.3)
    migration.must("COMMIT")
    assert (reply := newer.read()).ok, reply
    replies = [client.read() for client in clients]
    assert all(reply.ok or reply.code == "40001" for reply in replies), replies
    for client in clients:
        client.close()
    return int(server.value("SELECT count(*) FROM state WHERE value = 'older'"))


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz)", GUARD)
    assert stale(server, server) == 0, "the machine is too busy to keep the pace"
    lost = stale(server, site.proxy(server))
    expect(lost == 0, f"{lost} of {DEVICES} devices end with a state that was sent 1.5 s before their newest confirmed one; directly none does")


main(case)
