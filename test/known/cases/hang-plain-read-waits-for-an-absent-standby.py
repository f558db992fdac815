"""While the synchronous standby is away, a plain SELECT waits until it is back, if anything commits while the SELECT runs.

That holds for a read of over a second in autocommit, for a node's first read of a table, and for any read by a client that has a
temporary table. Things do commit while the standby is away: a NOTIFY, a write to an unlogged or temporary table, autovacuum's ANALYZE,
any session with synchronous_commit = local. Each stuck reader keeps its backend. Directly all of them are answered.

Who meets it: an ordinary fault.
Control: nothing commits during the reads.
"""

from rig import CONTROL, Query, expect, main, until

PATIENCE = 6
READS = {  # what the client has done before, and its read
    "a read of 1.5 s": (["TABLE orders"] * 3, "SELECT count(*), pg_sleep(1.5) FROM orders"),
    "the first read of a table": (["TABLE orders"] * 3, "SELECT count(*), pg_sleep(0.3) FROM users"),
    "a read beside a temporary table": (["TABLE orders"] * 3, "SELECT count(*), pg_sleep(0.3) FROM orders"),
}


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE orders (n int)", "CREATE TABLE users (n int)")
    node, other = site.proxy(server), server.wire()
    clients = {(endpoint, what): endpoint.wire() for endpoint in (server, node) for what in READS}
    for (_, what), client in clients.items():
        if "temporary" in what:
            client.must("CREATE TEMPORARY TABLE scratch (n int)")
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    until(lambda: other.must("SHOW synchronous_standby_names") == [("away",)])

    def is_answered(client, before, read):
        if not all(client.query(sql, timeout=PATIENCE).ok for sql in before):
            return False
        client.send(Query(read))
        until(lambda: other.must("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 5, 0.005)
        if not CONTROL:
            other.must("NOTIFY jobs")
        return client.read(timeout=PATIENCE).ok

    stuck = {key for key, client in clients.items() if not is_answered(client, *READS[key[1]])}
    if any(endpoint is server for endpoint, _ in stuck):
        raise RuntimeError("a direct read waits too")
    expect(not stuck, f"no answer in {PATIENCE} s to " + "; ".join(sorted(what for _, what in stuck)))


main(case)
