"""Clients get answers of each kind after the last health check, and the standby has what they were told. Another's commit never reaches it.
They must stay when it takes over. A role that may not read the log's position is served, and ended.

Control: there is no such commit.
"""

from rig import CONTROL, SYNC, Describe, Parse, SynchronousPair, expect, main

INSERT = "INSERT INTO t VALUES ('merged')"


def case(site):
    pair = SynchronousPair(site, "--convoy-from=0")
    pair.primary.sql("CREATE DATABASE hard", "CREATE ROLE app LOGIN", "CREATE TABLE keys (k int PRIMARY KEY)")
    pair.primary.sql("CREATE TABLE t (v text)", "GRANT ALL ON t TO app", "REVOKE EXECUTE ON FUNCTION pg_current_wal_insert_lsn FROM PUBLIC", database="hard")
    node = pair.node
    clients = {kind: node.wire() for kind in ("passed", "ridden", "refused", "described", "reset", "unit")}
    node.await_merge(lambda: pair.client.must(INSERT))
    pair.primary.await_check()
    pair.hold_checks()

    hardened = node.wire("app", "hard")
    node.await_merge(lambda: hardened.must(INSERT))
    assert hardened.must("INSERT INTO t SELECT 'passed' RETURNING v")
    clients["passed"].must("INSERT INTO t SELECT 'passed'")
    node.await_merge(lambda: clients["ridden"].must("SELECT k FROM keys WHERE k = 1"), "reads")
    assert [clients["refused"].query("INSERT INTO keys VALUES (1)").ok for _ in range(3)] == [True, False, False]
    assert clients["described"].send(Parse(INSERT), Describe("S"), SYNC).read().ok
    node.await_merge(lambda: clients["unit"].must(f"{INSERT}, ('too')"))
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
