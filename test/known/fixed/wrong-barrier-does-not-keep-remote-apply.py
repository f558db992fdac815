"""For a role that commits at remote_apply, neither a commit whose wait is cancelled nor a skipped row succeeds before the standby shows the row.

Control: nothing is cancelled or skipped.
"""

from rig import CONTROL, Query, expect, main, until

WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'app'"


def case(site):
    primary = site.postgres()
    primary.sql("CREATE ROLE app LOGIN; ALTER ROLE app SET synchronous_commit = remote_apply; CREATE TABLE t (k int PRIMARY KEY); GRANT ALL ON t TO app")
    standby = primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    assert until(lambda: primary.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(primary)
    standby.sql("SELECT pg_wal_replay_pause()")
    primary.sql("INSERT INTO t VALUES (0)")
    replies = {}
    for key, way in enumerate(["own cancel", "hidden warning"], 1):
        client = node.wire(user="app", **({"client_min_messages": "error"} if way == "hidden warning" else {}))
        waiting = len(primary.sql(f"SELECT {WAITING}"))
        client.send(Query(f"INSERT INTO t VALUES ({key}), (-{key}) LIMIT ALL"))
        assert until(lambda waiting=waiting: len(primary.sql(f"SELECT {WAITING}")) > waiting)
        if not CONTROL:
            client.cancel() if way == "own cancel" else primary.sql(f"SELECT pg_cancel_backend(pid) {WAITING} ORDER BY query_start DESC LIMIT 1")
        replies[way] = client.read(timeout=3)
    if not CONTROL:
        replies["skip"] = node.wire(user="app").query("INSERT INTO t VALUES (0), (0) LIMIT ALL ON CONFLICT DO NOTHING", timeout=3)
    assert not standby.sql("TABLE t")
    early = [way for way, reply in replies.items() if reply.ok]
    expect(not early, f"success ahead of the standby's replay: {early}")


main(case)
