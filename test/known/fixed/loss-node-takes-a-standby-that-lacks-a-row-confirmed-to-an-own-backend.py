"""The node confirms a row to a client in own-backend, and the primary dies before the next health check. An asynchronous standby that lacks the row is promoted.
The node takes it by itself, and others write there. It is the same for a client that has run unproved code (OWNER=unproved).

Control: the client shares backends.
Found by a model testing own-backend under faults.
"""

import os

from rig import CONTROL, SynchronousPair, expect, main, until

OWNER = None if CONTROL else os.environ.get("OWNER", "own-backend")


def case(site):
    pair = SynchronousPair(site, *["--own-backend=app"] * (OWNER == "own-backend"), synchronous=False)
    primary, standby, node = pair.primary, pair.standby, pair.node
    primary.sql("CREATE ROLE app LOGIN", "CREATE TABLE job AS SELECT 'SELECT 1' command", "GRANT ALL ON t, job TO app")
    primary.sql("CREATE FUNCTION work() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT command FROM job); END$$")
    client = node.wire("app")
    client.must("SELECT work()" if OWNER == "unproved" else "TABLE job")
    client.must("INSERT INTO t SELECT 'safe'")
    for _ in range(2):
        primary.await_check()
    pair.cut_standby()
    client.must("INSERT INTO t SELECT 'confirmed'")
    pair.link.inspect = lambda *_: False
    pair.link.cut()
    primary.stop("immediate")
    standby.promote()
    assert not standby.sql("SELECT FROM t WHERE v = 'confirmed'")
    assert until(lambda: standby.port in node.taken() or "lacks commits" in node.get("/readyz")[1], 30), node.get("/readyz")
    expect(standby.port not in node.taken(), "with no word from the operator, the node has taken a standby that lacks a row which it has confirmed")


main(case)
