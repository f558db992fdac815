"""A node refuses its promoted synchronous standby for good, and says that it "lacks commits", although it has every one that was confirmed.

The primary's packets to its only synchronous standby stop, as in the partition that leads to a failover. One insert waits for the standby,
and another client's is refused for a duplicate key. Then the primary is stopped, and the standby is promoted under the node's eyes.
The node serves nobody until an operator sends USE "to give those up". With upstream-fenced it moves, but ends all its clients, idle ones too.

Control: no insert fails.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, HOST, Query, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v int PRIMARY KEY)", "SELECT pg_create_physical_replication_slot('s', true)")
    link, standby = site.relay(primary), primary.backup(standby=True)
    with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = 'host={HOST} port={link.port} user=postgres'\nprimary_slot_name = 's'\n")
    standby.start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable")
    waiter, other = node.wire(), node.wire()
    waiter.must("INSERT INTO t VALUES (1)")
    other.must("INSERT INTO t VALUES (2)")
    primary.await_check()

    link.down.clear()
    waiter.send(Query("INSERT INTO t VALUES (3)"))
    if not until(lambda: primary.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'"), 60):
        raise RuntimeError("the commit does not wait")
    primary.await_check()
    if not CONTROL:  # in a block, since a merged row may queue behind the flush that waits
        if (refused := other.query("BEGIN; INSERT INTO t VALUES (1)")).code != "23505":
            raise RuntimeError(f"the duplicate was not refused: {refused}")
        other.must("ROLLBACK")
        primary.sql("SET synchronous_commit = local", "ANALYZE t")  # as autovacuum does
    primary.await_check()
    primary.stop("immediate")
    standby.promote()
    if waiter.read().ok or standby.sql("TABLE t ORDER BY 1") != [("1",), ("2",)]:
        raise RuntimeError("the standby does not have exactly the confirmed rows")
    expect(until(lambda: node.count("pgcarpool_primary_generation") == 2, 30), f"30 s after the failover: {node.get('/readyz')[1]}")


main(case)
