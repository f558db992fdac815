"""remote_apply is a role's default, and the standby's replay has stopped. The insert of a client that has lowered its level is still stored.

Control: the others get remote_apply by SET.
"""

import time

from rig import CONTROL, Query, main, same, until

INSERT = "INSERT INTO events VALUES (1)"


def case(site):
    pg = site.postgres(fsync="off")
    pg.sql("CREATE TABLE events (n int); CREATE TABLE orders (n int); CREATE ROLE app LOGIN; GRANT ALL ON events, orders TO app")
    if not CONTROL:
        pg.sql("ALTER ROLE app SET synchronous_commit = remote_apply")
    standby = pg.backup(standby=True).start()
    pg.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    assert until(lambda: pg.sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(pg, "--max-backends", 24, "--park-timeout", "15s")
    bystanders, strict = [pg.wire(user="app"), node.wire(user="app")], [node.wire(user="app") for _ in range(40)]
    for client in bystanders:
        client.must("SET synchronous_commit = on")
        client.must(INSERT)
    for client in strict if CONTROL else []:
        client.must("SET synchronous_commit = remote_apply")
    standby.sql("SELECT pg_wal_replay_pause()")
    for i, client in enumerate(strict):
        client.send(Query("INSERT INTO orders VALUES (1)" + ", (2)" * (i % 2)))
        time.sleep(0.07)  # they come one by one
    direct, proxied = [client.query(INSERT) for client in bystanders]
    standby.sql("SELECT pg_wal_replay_resume()")
    same(direct.gist, proxied.gist, "an insert at the level on")


main(case)
