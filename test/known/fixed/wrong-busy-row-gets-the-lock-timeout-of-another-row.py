"""A transaction holds row 1 for long, and 14 clients wait for it. Row 2 is busy: three clients take turns at it, in transactions of 20 ms.
A client with lock_timeout = 4 s updates row 2. Directly it waits some 50 ms and succeeds. Through a node up to all such updates get 55P03,
although nobody has held the lock that it needs for more than 20 ms.

Who meets it: an ordinary fault (one stuck row) in a table that also has a row which transactions keep busy. The 55P03 is new since 9ad3f49f;
before, the update got no error, but could wait for as long as row 1 was held.
Control: nobody waits for row 1.
"""

import threading
import time

from rig import CONTROL, Query, expect, main, until

UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = {}"


def outcomes(server, endpoint):
    def brief_transactions(client):
        while not stop.is_set():
            client.must(f"BEGIN; {UPDATE.format(2)}; SELECT pg_sleep(0.02); COMMIT")

    stop, locker, victim = threading.Event(), server.wire(), endpoint.wire()
    victim.must("SET lock_timeout = 4000")
    victim.must(UPDATE.format(3))
    crowd = [endpoint.wire() for _ in range(0 if CONTROL else 14)]
    locker.must("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
    for client in crowd:
        client.send(Query(UPDATE.format(1)))
        time.sleep(0.05)
    assert CONTROL or until(lambda: int(server.value("SELECT count(*) FROM pg_locks WHERE NOT granted")) >= 6)
    threads = [threading.Thread(target=brief_transactions, args=(endpoint.wire(),)) for _ in range(3)]
    for thread in threads:
        thread.start()
    time.sleep(0.2)
    found = victim.query(UPDATE.format(2), timeout=12).code
    stop.set()
    locker.must("COMMIT")
    for thread in threads:
        thread.join()
    assert all(client.read().ok for client in crowd)
    return found


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts SELECT n, 0 FROM generate_series(1, 99) n")
    direct = outcomes(server, server)
    assert direct is None, direct
    found = outcomes(server, site.proxy(server, "--max-backends", 24))
    expect(found == direct, f"an update of a row that nobody holds for over 20 ms, with lock_timeout = 4 s: {found}; directly {direct}")


main(case)
