"""A node's first insert gets a backend while statements wait for a lock and two more nodes join."""

import time

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres(max_connections=100)
    roles = [f"r{n}" for n in range(6)]
    server.sql(*(f"CREATE ROLE {role} LOGIN" for role in roles), "CREATE TABLE t (n int); CREATE TABLE locked (n int); GRANT ALL ON t, locked TO PUBLIC")
    node = site.proxy(server)
    time.sleep(2)
    writer, many, few = node.wire("r5"), [node.wire("r0") for _ in range(45)], [node.wire(role) for role in roles[1:5]]
    if CONTROL:
        writer.must("INSERT INTO t VALUES (0)")
    holder = server.wire()
    holder.must("BEGIN; LOCK locked")
    for clients in many, few:
        for client in clients:
            client.send(Query("TABLE locked"))
        time.sleep(2)
        site.proxy(server)
        time.sleep(4)
    reply = writer.query("INSERT INTO t VALUES (1)", timeout=35)
    expect(reply.ok, f"the insert gave {reply}")


main(case)
