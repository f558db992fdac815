"""SQL from a table sets remote_apply for its transaction, and skips a row. It is answered while the standby has yet to replay the row that it met, as directly.

Control: the client sets the level itself, and the node then waits, which the server does not.
"""

from rig import CONTROL, Query, expect, main, until

LEVEL = "SET LOCAL synchronous_commit = remote_apply"


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql(
        "CREATE TABLE t (k int PRIMARY KEY)",
        f"CREATE TABLE orders AS SELECT '{LEVEL}; INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING' AS sql",
        "CREATE FUNCTION obey() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT sql FROM orders); END'",
    )
    standby = primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    until(lambda: primary.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    client = site.proxy(primary).wire()
    standby.sql("SELECT pg_wal_replay_pause()")
    until(lambda: standby.value("SELECT pg_get_wal_replay_pause_state()") == "paused")
    primary.sql("INSERT INTO t VALUES (1)")
    skip = f"{LEVEL if CONTROL else ''}; SELECT obey()"
    primary.wire().must(skip)
    reply = client.send(Query(skip)).read(timeout=5 if CONTROL else 60)
    expect(reply.ok != CONTROL, f"while replay is paused, the skip got {reply}")


main(case)
