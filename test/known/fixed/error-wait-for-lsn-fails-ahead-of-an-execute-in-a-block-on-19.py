"""On PostgreSQL 19, a query "WAIT FOR LSN ..; EXECUTE q" in a transaction block fails through a standby upstream.

It gets 55000, "cannot wait for a standby LSN while holding locks", though the client has run nothing in that block.
Directly it waits, and then reads the client's own write.

Control: the two statements are two queries.

Found by a model testing transactions and PostgreSQL 19.
"""

from rig import CONTROL, Skip, main, same


def read_own_write(primary, endpoint):
    client = endpoint.wire()
    client.must("PREPARE q AS SELECT count(*) FROM orders")
    primary.sql("DELETE FROM orders; INSERT INTO orders VALUES (1)")
    wait = f"WAIT FOR LSN '{primary.value('SELECT pg_current_wal_flush_lsn()')}'"
    client.must("BEGIN")
    if CONTROL:
        client.must(wait)
    reply = client.query("EXECUTE q" if CONTROL else f"{wait}; EXECUTE q")
    client.close()
    return reply.rows, [(error["C"], error["M"]) for error in reply.errors]


def case(site):
    if site.version < 19:
        raise Skip("WAIT came with 19")
    primary = site.postgres()
    primary.sql("CREATE TABLE orders (id int)")
    standby = primary.backup(standby=True)
    standby.configure(recovery_min_apply_delay="2s")
    node = site.proxy(standby.start(), "--standby")
    same(read_own_write(primary, standby), read_own_write(primary, node))


main(case)
