"""The node plans an insert by a column's new type, which the standby never gets. That takes over, and gives the same transaction ID to another change
of the column. The plan must not serve there, while that of a table from before the last health check still does.

Control: the first change is not made.
"""

from rig import CONTROL, SYNC, Describe, Parse, SynchronousPair, expect, main, until

PAY, EARLY = "INSERT INTO payment VALUES ($1)", "INSERT INTO t VALUES ('early')"
ROLLBACKS = 'pgcarpool_flushes_total{outcome="rolled_back"'


def retype(server, to):
    change = f"SET synchronous_commit = local; ALTER TABLE payment ALTER amount TYPE {to}; SELECT pg_current_xact_id()"
    return server.wire().must(change)


def case(site):
    pair = SynchronousPair(site)
    node, client = pair.node, pair.node.wire()
    pair.primary.sql("CREATE TABLE payment (amount int)")
    node.await_merge(lambda: pair.client.must(EARLY))
    pair.stall_standby()
    pair.hold_checks()
    lost = CONTROL or retype(pair.primary, "real")
    studies = node.count("pgcarpool_studies_total")
    assert client.send(Parse(PAY), Describe("S"), SYNC).read().ok
    assert until(lambda: node.count("pgcarpool_studies_total") > studies, 60)
    assert pair.outlives_failover()
    assert retype(pair.standby, "numeric") == lost or CONTROL

    rollbacks = node.count(ROLLBACKS)
    node.await_merge(lambda: pair.client.must(EARLY))
    expect(node.count(ROLLBACKS) == rollbacks, "a plan was dropped, though the standby has its table as it was")
    client = node.wire()
    node.await_merge(lambda: expect(client.execute(PAY, "1234567.89").ok, "the insert has failed"))
    stored = pair.standby.sql("SELECT DISTINCT amount FROM payment")
    expect(stored == [("1234567.89",)], f"the table has {stored}")


main(case)
