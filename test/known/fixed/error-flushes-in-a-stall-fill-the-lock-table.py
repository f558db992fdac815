"""A node's flushes keep more locks than the server's lock table is made for, and once that is full anyone's statement can get 53200.
A trigger writes eight partitioned tables, and each flush locks their newest partitions, which it does not need. The synchronous standby is away, so the flushes pile up.

Control: one client.
Found by a model reading the locks of flushes.
"""

from rig import CONTROL, Query, expect, main, until

CLIENTS, REACHED, BACKENDS = 1 if CONTROL else 36, 8, 90


def case(site):
    server = site.postgres(fsync="off", autovacuum="off", max_connections=100, max_locks_per_transaction=64)
    admin = server.wire(options="-c synchronous_commit=local", timeout=120)
    for n in range(REACHED):
        parts = "".join(f"; CREATE TABLE log{n}_{p} PARTITION OF log{n} FOR VALUES IN ({p})" for p in range(30))
        admin.must(f"CREATE TABLE log{n} (k int) PARTITION BY LIST (k)" + parts)
    writes = "".join(f"INSERT INTO log{n} VALUES (NEW.k);" for n in range(REACHED))
    admin.must(f"CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {writes} RETURN NEW; END'")
    admin.must("CREATE TABLE t (k int); CREATE TRIGGER log AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION log()")
    node = site.proxy(server, "--max-backends", BACKENDS)
    clients = [node.wire(timeout=120) for _ in range(CLIENTS)]
    for n, client in enumerate(clients):
        client.must(f"SET work_mem = {1000 + n}")  # so that each has flushes of its own
        node.await_merge(lambda client=client: client.must("INSERT INTO t VALUES (1)"))

    def standby(name):
        admin.must(f"ALTER SYSTEM SET synchronous_standby_names = '{name}'")
        admin.must("SELECT pg_reload_conf()")

    def stalled():
        return int(admin.must("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")[0][0])

    def stalls():
        direct = server.wire()
        direct.send(Query("INSERT INTO log0 VALUES (1)"))
        return until(stalled, 1)

    standby("absent")
    assert until(stalls, 60)
    for client in clients:
        before = stalled()
        client.send(Query("INSERT INTO t VALUES (1)"))
        until(lambda before=before: stalled() > before, 0.5)  # the node may hold it back
    locks = int(admin.must("SELECT count(*) FROM pg_locks WHERE NOT fastpath")[0][0])
    standby("")
    assert all(client.read().ok for client in clients)
    expect(locks <= 64 * BACKENDS, f"{CLIENTS} rows kept {locks} locks, and all of the node's backends stand for {64 * BACKENDS}")
    return f"{locks} locks"


main(case)
