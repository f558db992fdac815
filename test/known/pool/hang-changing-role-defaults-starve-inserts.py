"""While ALTER ROLE .. SET runs 20 times a second and the database is 20 ms away, the role's insert waits 30 s and is refused.

Control: each ALTER ROLE sets the same value.
"""

import itertools
import select
import time

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE TABLE event (id int)", "GRANT ALL ON event TO app")
    link = site.relay(server)
    link.inspect = lambda direction, data: time.sleep(0.02) is None
    node = site.proxy(link)
    clients = link.wire(user="app"), node.wire(user="app")
    admin, steps = server.wire(), itertools.count(4096)

    def insert_amid_changes(client):
        client.send(Query("INSERT INTO event VALUES (1)"))
        deadline = time.monotonic() + 45
        while time.monotonic() < deadline and not select.select([client.socket], [], [], 0.05)[0]:
            admin.must(f"ALTER ROLE app SET work_mem = {4096 if CONTROL else next(steps)}")
        return client.read(timeout=0.5).gist

    same(*map(insert_amid_changes, clients))


main(case)
