"""Three workers lock one parent row in turn, for 100 ms each. Its children, with a lock_timeout of 4 s, are all stored.

Control: the workers lock another row.
"""

import collections
import os
import threading
import time

from rig import CONTROL, expect, main

INSERT = "INSERT INTO entry (account) VALUES ($1) RETURNING id"


def case(site):
    server = site.postgres(fsync="off", max_connections=400)
    node = site.proxy(server, "--max-backends", 24)
    server.sql(
        "CREATE TABLE account (id int PRIMARY KEY)",
        "INSERT INTO account VALUES (1), (2)",
        "CREATE TABLE entry (id bigserial PRIMARY KEY, account int REFERENCES account)",
    )

    def outcomes(endpoint):
        options = f"-c {os.environ.get('SETTING', 'lock_timeout')}=4000"
        clients, seen = [endpoint.wire(options=options) for _ in range(250)], []
        for client in clients:
            assert client.execute(INSERT, 1).ok
        end = time.monotonic() + 8

        def insert(client):
            while time.monotonic() < end:
                seen.append(client.execute(INSERT, 1).code or "stored")
                time.sleep(0.05)

        def lock(worker):
            while time.monotonic() < end:
                worker.must(f"BEGIN; SELECT FROM account WHERE id = {2 if CONTROL else 1} FOR UPDATE; SELECT pg_sleep(0.1); COMMIT")

        threads = [threading.Thread(target=lock, args=(server.wire(),)) for _ in range(3)]
        threads += [threading.Thread(target=insert, args=(client,)) for client in clients]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        return dict(collections.Counter(seen))

    direct, proxied = outcomes(server), outcomes(node)
    assert list(direct) == ["stored"], direct
    expect(list(proxied) == ["stored"], f"direct {direct}, through the proxy {proxied}")


main(case)
