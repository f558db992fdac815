"""Some clients of a role set synchronous_commit = remote_apply, to read their rows on the standby. The standby's replay falls behind,
as during a long query there, so their commits wait, as they should. It still receives and flushes the log.
A client of that role at the default level is not affected directly. Through the node its insert gets no backend, and fails with 53000.

Breaks P14 and P5: neither the primary nor the standby is away (P69), nor is anything overloaded (X7).
Cause: merge/load.go fit lets each queue have three quarters of the flush backends, and two queues (here rows and units) take all of them.
upstream/pool keeps none for flushes whose commits do not wait for replay.

Control: the other clients keep the default level too.
/opt/before and /opt/f9b920d show it too. Seen on PostgreSQL 15, 18 and 19.
"""

import time

from rig import CONTROL, Query, main, same, until

INSERT = "INSERT INTO events VALUES (1)"


def case(site):
    pg = site.postgres(fsync="off")
    pg.sql("CREATE TABLE events (n int); CREATE TABLE orders (n int)")
    standby = pg.backup(standby=True).start()
    pg.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    assert until(lambda: pg.sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(pg, "--max-backends", 24, "--park-timeout", "6s")
    bystander, strict = node.wire(), [node.wire() for _ in range(40)]
    bystander.must(INSERT)
    for client in strict:
        client.must(f"SET synchronous_commit = {'on' if CONTROL else 'remote_apply'}")
    standby.sql("SELECT pg_wal_replay_pause()")
    for i, client in enumerate(strict):
        client.send(Query("INSERT INTO orders VALUES (1)" + ", (2)" * (i % 2)))
        time.sleep(0.07)  # they come one by one
    direct, proxied = pg.wire().query(INSERT), bystander.query(INSERT)
    standby.sql("SELECT pg_wal_replay_resume()")
    same(direct.gist, proxied.gist, "an insert at the default level")


main(case)
