"""A client has prepared a transaction, which the asynchronous standby never gets. No transaction has ended since its last, so it stays across the failover.

Control: it commits instead.
"""

from rig import CONTROL, SynchronousPair, expect, main


def case(site):
    pair = SynchronousPair(site, synchronous=False, max_prepared_transactions=5)
    pair.stall_standby()
    pair.client.must("BEGIN; INSERT INTO t VALUES ('last'); " + ("COMMIT" if CONTROL else "PREPARE TRANSACTION 'last'"))
    expect(not pair.outlives_failover(may_ask=True), "the client has outlived its transaction")


main(case)
