"""A process of the node is killed while its client runs a procedure that commits in steps. PAUSE returns, and the procedure goes on committing.

In a move, those rows reach the old cluster after the operator has taken it for still.

Who meets it: an ordinary fault, just before a PAUSE or during one.
Control: the procedure does not commit between its steps.
"""

import os
import signal

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    step = "INSERT INTO t VALUES (i); PERFORM pg_sleep(0.005);" + ("" if CONTROL else " COMMIT;")
    server.sql("CREATE TABLE t (v int)", f"CREATE PROCEDURE backfill() LANGUAGE plpgsql AS $$BEGIN FOR i IN 1..5000 LOOP {step} END LOOP; END$$")

    def running():
        return server.sql("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'CALL%' AND state = 'active'")

    for _ in range(3):
        node = site.proxy(server)
        older = node.wire()
        node.console("UPGRADE")
        newest = int(node.console("SHOW VERSION")[0][-1])
        client = node.wire().send(Query("CALL backfill()"))
        if not until(running):
            raise RuntimeError("the call has not begun")
        os.kill(newest, signal.SIGKILL)
        until(lambda node=node: "takes new clients again" in node.log())
        node.console("PAUSE")
        at_pause = server.value("SELECT count(*) FROM t")
        until(lambda: not running())
        later = server.value("SELECT count(*) FROM t")
        expect(at_pause == later, f"{at_pause} rows when PAUSE had returned, and {later} later, with no RESUME")
        older.close(), client.close(), node.process.kill()


main(case)
