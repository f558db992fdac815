"""Two jobs take turns to lock a table for 0.3 s each. Three clients insert a reading of one device, 10 ms apart, under the key
(device, timestamptz(3)). Directly each gets in at the next change of turns. Through a node with all its backends free, they wait for as long as the jobs go on (up to 30 s).
Control: the key has microseconds.
"""

import threading
import time

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql(f"CREATE TABLE reading (device int, at timestamptz({6 if CONTROL else 3}) DEFAULT now(), value int, PRIMARY KEY (device, at))")
    node = site.proxy(server)
    clients = {1: [server.wire() for _ in range(3)], 2: [node.wire() for _ in range(3)]}
    for other, client in enumerate(clients[2] * 2, 3):
        client.must(f"INSERT INTO reading (device, value) VALUES ({other}, 0)")

    def job(connection):
        while connection.query("BEGIN; LOCK reading IN EXCLUSIVE MODE; SELECT pg_sleep(0.3); COMMIT").ok:
            pass

    for _ in range(2):
        threading.Thread(target=job, args=(server.wire(),), daemon=True).start()
    assert until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted"))
    for value in range(3):
        for device in clients:
            clients[device][value].send(Query(f"INSERT INTO reading (device, value) VALUES ({device}, {value})"))
        time.sleep(0.01)  # the device's own pace
    deadline = time.monotonic() + 15
    direct, proxied = ([c.read(timeout=max(0.01, deadline - time.monotonic())).end for c in clients[device]] for device in clients)
    same(direct, proxied, "answers after fifty turns")


main(case)
