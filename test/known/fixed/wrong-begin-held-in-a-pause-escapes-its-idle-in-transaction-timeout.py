"""A pinned client whose BEGIN came in a PAUSE escapes idle_in_transaction_session_timeout after RESUME, so a hung leader keeps its lock.

The server takes it for idle outside a transaction, so idle_session_timeout ends it where directly that does not run. New: the released program is right.

Who meets it: an ordinary PAUSE, and a pinned client that stops behind its BEGIN. Mild.
Control: there is no pause.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    leader = node.wire(options="-c idle_in_transaction_session_timeout=1s")
    leader.must("SELECT pg_advisory_lock(1)")
    CONTROL or node.console("PAUSE")
    leader.send(Query("BEGIN")).read(timeout=0.5)
    CONTROL or node.console("RESUME")
    expect(until(lambda: not server.sql("SELECT FROM pg_locks WHERE locktype = 'advisory'"), 60), "it still has its lock after 60 s idle in a transaction")


main(case)
