"""Two inserts, and then more SELECTs than the node has backends, wait for a locked table. Another database is served, and neither insert has taken its place."""

import time

from rig import CONTROL, Query, expect, main

BUDGET = 24


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE busy (id bigserial, n int)", "CREATE DATABASE calm")
    server.sql("CREATE TABLE free (n int)", database="calm")
    node = site.proxy(server, "--max-backends", BUDGET)
    writers, readers = [node.wire() for _ in range(2)], [node.wire() for _ in range(BUDGET + 10)]
    locker = server.wire()
    locker.must("BEGIN; LOCK busy")
    if not CONTROL:
        for writer in writers:
            writer.send(Query("INSERT INTO busy (n) VALUES (1)"))
    time.sleep(0.2)
    for reader in readers:
        reader.send(Query("SELECT count(*) FROM busy"))
    time.sleep(2)
    calm = node.wire(database="calm")
    calm.must("BEGIN")
    reply = calm.query("SELECT count(*) FROM free", timeout=60)
    expect(reply.ok, f"a query in another database got {reply}")
    held = int(server.value("SELECT count(*) FROM pg_stat_activity WHERE datname = 'postgres' AND wait_event = 'relation' AND query LIKE '%count%'"))
    expect(held <= 18, f"{held} of {BUDGET} backends wait for the one table")


main(case)
