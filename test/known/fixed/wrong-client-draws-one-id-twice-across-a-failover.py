"""Another session's open transaction has logged a sequence's next values, and the standby never gets that record. A client of the node calls nextval,
which logs nothing and ends no transaction, so its bookmark passes by its horizon. It stays across the failover, and draws the same value again.

Directly its connection would have ended. Control: the other transaction has rolled back, which the horizon shows.
"""

from rig import CONTROL, SynchronousPair, expect, main


def case(site):
    pair = SynchronousPair(site)
    pair.primary.sql("CREATE SEQUENCE s")
    pair.client.must("SELECT FROM t")
    pair.primary.await_check()
    pair.stall_standby()
    other = pair.primary.wire()
    other.must("BEGIN; SELECT nextval('s')" + "; ROLLBACK" * CONTROL)
    drawn = pair.client.must("SELECT nextval('s')")
    if pair.outlives_failover():
        again = [pair.client.must("SELECT nextval('s')") for _ in range(3)]
        expect(drawn not in again, f"one connection has drawn {drawn}, and then {again}")


main(case)
