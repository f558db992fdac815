"""Clients get answers of each kind after the last health check, and the standby has what they were told. Another's commit never reaches it.
They must stay when it takes over. A role that may not read the log's position is served, and ended.

Control: there is no such commit.
"""

from rig import CONTROL, SYNC, Describe, Parse, SynchronousPair, expect, main, until

INSERT = "INSERT INTO t VALUES ('merged')"


def counted(node, metric, act):
    """Repeats an action until it raises a counter."""

    def total():
        return sum(float(line.split()[-1]) for line in node.get("/metrics")[1].splitlines() if line.startswith(metric))

    def raises():
        before = total()
        act()
        return total() > before

    assert until(raises, 60), metric


def case(site):
    pair = SynchronousPair(site, "--convoy-from=0")
    pair.primary.sql("CREATE DATABASE hard", "CREATE ROLE app LOGIN", "CREATE TABLE keys (k int PRIMARY KEY)")
    pair.primary.sql("CREATE TABLE t (v text)", "GRANT ALL ON t TO app", "REVOKE EXECUTE ON FUNCTION pg_current_wal_insert_lsn FROM PUBLIC", database="hard")
    node, merged = pair.node, 'pgcarpool_inserts_total{outcome="merged"'
    clients = {kind: node.wire() for kind in ("passed", "ridden", "refused", "described", "reset", "unit")}
    counted(node, merged, lambda: pair.client.must(INSERT))
    pair.primary.await_check()
    pair.hold_checks()

    hardened = node.wire("app", "hard")
    counted(node, merged, lambda: hardened.must(INSERT))
    assert hardened.must("INSERT INTO t SELECT 'passed' RETURNING v")
    clients["passed"].must("INSERT INTO t SELECT 'passed'")
    counted(node, 'pgcarpool_reads_total{outcome="merged"', lambda: clients["ridden"].must("SELECT k FROM keys WHERE k = 1"))
    assert [clients["refused"].query("INSERT INTO keys VALUES (1)").ok for _ in range(3)] == [True, False, False]
    assert clients["described"].send(Parse(INSERT), Describe("S"), SYNC).read().ok
    counted(node, merged, lambda: clients["unit"].must(f"{INSERT}, ('too')"))
    clients["reset"].must("DISCARD ALL")
    pair.client.must(INSERT)
    pair.stall_standby(checked=False)
    if not CONTROL:
        pair.primary.sql("SET synchronous_commit = local", "INSERT INTO t VALUES ('lost')")

    expect(pair.outlives_failover(), "the merged writer was ended")
    ended = [kind for kind, client in clients.items() if not client.query("TABLE t").ok]
    expect(not ended, f"these were ended: {ended}")
    expect(not hardened.query("TABLE t").ok, "a client has stayed with no evidence")


main(case)
