"""A node's statements wait for a lock, and other nodes join one after another; from the second shrinking of its share on, it has no place for flushes, and inserts into a free table fail.

Control: no statement begins between the joins.
"""

import os
import re
import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(max_connections=100)
    roles = [f"r{n}" for n in range(int(os.environ.get("ROLES", "6")))]
    server.sql("CREATE TABLE history (n int); CREATE TABLE locked (n int); GRANT ALL ON locked TO PUBLIC", *[f"CREATE ROLE {role} LOGIN" for role in roles])
    node = site.proxy(server, "--park-timeout", "3s")

    def budget():
        return int(re.search(r"^pgcarpool_backend_budget (\d+)", node.get("/metrics")[1], re.MULTILINE)[1])

    until(lambda: budget() > 80)
    locker, writer = server.wire(), node.wire()
    locker.must("BEGIN; LOCK locked")
    writer.must("INSERT INTO history VALUES (0)")
    later = [node.wire(user=role) for role in roles]
    blocked = [node.wire().send(Query("TABLE locked")) for _ in range(45)]
    time.sleep(2)
    site.proxy(server)
    time.sleep(4)
    if not CONTROL:
        blocked += [client.send(Query("TABLE locked")) for client in later]
    time.sleep(1)
    for _ in range(int(os.environ.get("JOIN", "2"))):
        site.proxy(server)
    time.sleep(5)
    reply = writer.query("INSERT INTO history VALUES (1)", timeout=8)
    expect(reply.ok, f"with a budget of {budget()}, an insert into a free table got {reply}")


main(case)
