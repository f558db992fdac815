"""A table is locked, and clients of four roles wait for it. A fifth role's read of another table is still answered.

Control: only one role waits.
"""

import time

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE locked (v int)", "CREATE TABLE free (v int)", "GRANT SELECT ON locked, free TO PUBLIC")
    server.sql(*(f"CREATE ROLE r{n} LOGIN" for n in range(5)))
    node = site.proxy(server, "--max-backends", 24, "--backend-wait", "10s")
    crowds = [[node.wire(user=f"r{n}") for _ in range(30 if n == 0 else 1)] for n in range(1 if CONTROL else 4)]
    bystander = node.wire(user="r4")
    holder = server.wire()
    holder.must("BEGIN; LOCK locked")
    for crowd in crowds:
        for client in crowd:
            client.send(Query("SELECT count(*) FROM locked"))
        time.sleep(1)
    reply = bystander.query("SELECT count(*) FROM free")
    expect(reply.ok, f"the read of the free table got {reply}")


main(case)
