"""Statements queue for a row of a prepared transaction while another node starts, as in a rolling restart; COMMIT PREPARED then gets 53300 on the first node however often it is tried, and inserts into other tables get 53000.

The first node's budget has shrunk below what the waiting statements hold, so the places that it keeps are gone. Control: no node joins.
"""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(max_connections=100, max_prepared_transactions=5)
    server.sql("CREATE TABLE account AS SELECT 1 AS n", "CREATE TABLE history (step int)")
    node = site.proxy(server, "--backend-wait", "5s", "--park-timeout", "5s")
    manager, writer, waiters = node.wire(), node.wire(), [node.wire() for _ in range(48)]
    writer.must("INSERT INTO history VALUES (1)")
    manager.must("BEGIN; UPDATE account SET n = 2; PREPARE TRANSACTION 'x'")
    for waiter in waiters:
        waiter.send(Query("UPDATE account SET n = n + 1"))
    until(lambda: len(server.sql("SELECT 1 FROM pg_locks WHERE NOT granted")) == len(waiters))
    if not CONTROL:
        site.proxy(server)
    time.sleep(4)
    inserted = writer.query("INSERT INTO history VALUES (2)")
    commits = [manager.query("COMMIT PREPARED 'x'")]
    if not commits[0].ok:
        commits.append(manager.query("COMMIT PREPARED 'x'"))
    expect(inserted.ok and commits[0].ok, f"the insert: {inserted}; COMMIT PREPARED: {[reply.code for reply in commits]}")


main(case)
