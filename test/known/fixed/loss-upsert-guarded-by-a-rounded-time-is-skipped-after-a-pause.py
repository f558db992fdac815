"""A table keeps each device's latest state, by DO UPDATE .. WHERE state.at < EXCLUDED.at. The column is a timestamp(0) that defaults to now(), and is in no key.
A device's states are sent 1.1 s apart, each on its own connection. Directly each is applied. After a PAUSE they ran within one second: the first was applied,
the others got INSERT 0 0 and no error, and the row kept the oldest state. Behind a table lock, a row lock or a stalled standby, 19 or 20 of 20 devices
ended with an old state, and none directly.

Control: the column keeps its microseconds.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

UPSERT = """INSERT INTO state (device, value) VALUES ($1, $2)
    ON CONFLICT (device) DO UPDATE SET value = EXCLUDED.value, at = EXCLUDED.at WHERE state.at < EXCLUDED.at"""
STATES, APART = 4, 1.1


def case(site):
    server = site.postgres()
    server.sql(f"CREATE TABLE state (device int PRIMARY KEY, value int, at {'timestamp' if CONTROL else 'timestamp(0)'} DEFAULT now())")
    node = site.proxy(server)
    clients, witness, direct = [node.wire() for _ in range(STATES)], server.wire(), []
    assert clients[0].execute(UPSERT, 0, 0).ok
    node.console("PAUSE")
    for value, client in enumerate(clients):
        client.send(Parse(UPSERT), Bind(2, value), Execute(), SYNC)
        direct += witness.execute(UPSERT, 1, value).tags
        time.sleep(APART)
    node.console("RESUME")
    proxied = [tag for client in clients for tag in client.read().tags]
    kept = [server.value(f"SELECT value FROM state WHERE device = {device}") for device in (1, 2)]
    same((direct, kept[0]), (proxied, kept[1]), "the counts, and the state that is kept")


main(case)
