"""The primary's only standby is synchronous, and is not in upstream. The listed one cascades from it, and is promoted without the last commit.
The node takes it for the synchronous one, so the client stays connected, and its row is gone.

Control: no standby is synchronous.
"""

from rig import CONTROL, HOST, expect, main, until


def attempt(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v text)")
    listed = primary.backup(standby=True).start().backup(standby=True).start()
    if not CONTROL:
        primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    link = site.relay(primary)
    node = site.proxy(f"postgres://postgres@{HOST}:{link.port},{HOST}:{listed.port}/postgres?sslmode=disable")
    client = node.wire()
    client.must("INSERT INTO t VALUES ('early')")
    primary.await_check()
    flushed = primary.value("SELECT pg_current_wal_flush_lsn()")
    assert until(lambda: listed.value(f"SELECT pg_last_wal_replay_lsn() >= '{flushed}'") == "t", 60)
    listed.sql("ALTER SYSTEM SET primary_conninfo = ''", "SELECT pg_reload_conf()")
    assert until(lambda: not listed.sql("SELECT FROM pg_stat_wal_receiver"), 60)
    client.must("INSERT INTO t VALUES ('last')")
    link.up.clear()  # so that the primary dies before the next check
    primary.stop("immediate")
    link.cut()
    link.up.set()
    listed.promote()
    assert until(lambda: listed.port in node.taken() or "lacks commits" in node.get("/readyz")[1], 60), node.get("/readyz")
    expect(listed.port not in node.taken() or not client.query("TABLE t").ok, "the client has outlived its row")


def case(site):
    for _ in range(4):  # a health check may fall between the write and the crash
        attempt(site)


main(case)
