"""Some clients of a role commit at remote_apply, and the standby's replay has stopped. An insert at the default level is still stored.

Control: all keep the default level.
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
    node = site.proxy(pg, "--max-backends", 24, "--park-timeout", "15s")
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
