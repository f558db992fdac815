"""A table has the commonest trigger, NEW.updated_at := now(), and its writers let the last one win: WHERE id = $1 AND updated_at < now(). While a migration
holds the table, more of them come than the node has backends. A second later another client writes a newer state. Directly each update has the time at
which it came, so the newer state stays. Through a node those that waited for a backend start behind the lock with a later time, and overwrite it. They
get success, where the node promises 40001.

Control: the statement also says SET updated_at = now(), which changes nothing directly. The node then refuses the late ones.
Found by a model testing merged writes.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

DEVICES = 150
STAMP = """CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.updated_at := now(); RETURN NEW; END$$;
CREATE TRIGGER touch BEFORE UPDATE ON state FOR EACH ROW EXECUTE FUNCTION touch()"""
REPORT = f"UPDATE state SET value = $2{', updated_at = now()' if CONTROL else ''} WHERE device = $1 AND updated_at < now()"


def stale(server, endpoint):
    server.sql("TRUNCATE state", f"INSERT INTO state SELECT generate_series(0, {DEVICES}), 'first', '2020-01-01'")
    clients, migration, newer = [endpoint.wire() for _ in range(DEVICES)], server.wire(), server.wire()
    while (reply := clients[0].execute(REPORT, 0, "warm")).code == "40001":  # a busy machine has held it
        pass
    assert reply.ok, reply
    migration.must("BEGIN; LOCK state")
    for device, client in enumerate(clients, 1):
        client.send(Parse(REPORT), Bind(device, "older"), Execute(), SYNC)
    time.sleep(1.5)
    newer.send(Parse("UPDATE state SET value = 'newer' WHERE updated_at < now()"), Bind(), Execute(), SYNC)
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
    server.sql("CREATE TABLE state (device int PRIMARY KEY, value text, updated_at timestamptz)", STAMP)
    assert stale(server, server) == 0, "the machine is too busy to keep the pace"
    lost = stale(server, site.proxy(server))
    expect(lost == 0, f"{lost} of {DEVICES} devices end with a state that was sent 1.5 s before their newest confirmed one; directly none does")


main(case)
