"""Statements queue for a locked table while another node starts, as in a rolling restart; inserts into an unrelated table then get 53000 on the first node.

Its budget has shrunk below what the waiting statements hold, so no place is left for flushes, although the server has free connections. Control: no node joins.
"""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(max_connections=100)
    server.sql("CREATE TABLE account AS SELECT 1 AS n", "CREATE TABLE history (step int)")
    node = site.proxy(server, "--park-timeout", "5s")
    migration, writer, waiters = server.wire(), node.wire(), [node.wire() for _ in range(48)]
    writer.must("INSERT INTO history VALUES (1)")
    migration.must("BEGIN; LOCK account")
    for waiter in waiters:
        waiter.send(Query("SELECT n FROM account"))
    until(lambda: len(server.sql("SELECT 1 FROM pg_locks WHERE NOT granted")) == len(waiters))
    if not CONTROL:
        site.proxy(server)
    time.sleep(4)
    inserted = writer.query("INSERT INTO history VALUES (2)")
    expect(inserted.ok, f"{inserted}, with {server.value('SELECT count(*) FROM pg_stat_activity WHERE datid IS NOT NULL')} of 100 connections in use")


main(case)
