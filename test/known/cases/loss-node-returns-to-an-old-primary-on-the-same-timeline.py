"""After a failover that starts no new timeline, a restart of the new primary sends the node back to the old one, for good.

A standby that is restarted without its standby.signal keeps the timeline, and so does a copy of the disk. The node follows it.
Later the old primary's machine comes back, and the new one is restarted. The node goes to the old one, although it has left that
server and logs that it "lacks commits". It stays when the true primary is back. The rows since the failover are missing, and new ones
go to the wrong server. In the same way a mere restart leads to a listed standby that was built without -R, which `check` passes.

Who meets it: an ordinary fault, after a failover by hand or by a mirrored disk.
Control: the standby is promoted by pg_ctl promote.
"""

import os
import time

from rig import CONTROL, HOST, Refused, expect, main, until


def case(site):
    old = site.postgres()
    old.sql("CREATE TABLE ledger (entry text)")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")

    def write(entry):
        try:
            return node.wire().query(f"INSERT INTO ledger VALUES ('{entry}')").ok
        except Refused:
            return False

    old.stop("immediate")
    if CONTROL:
        new.promote()
    else:
        new.stop()
        os.remove(f"{new.data}/standby.signal")
        new.start()
    if not until(lambda: write("after the failover")) or not new.sql("TABLE ledger"):
        raise RuntimeError("the node did not follow the failover")
    time.sleep(2)  # several health checks, which nothing shows

    old.start()
    new.stop()
    until(lambda: "generation=3" in node.log(), 3)
    new.start()
    if not until(lambda: write("after the restart")):
        raise RuntimeError("the node takes no rows")
    stray = old.sql("TABLE ledger")
    expect(not stray, f"the old primary has the acknowledged {stray}, and the new one only {new.sql('TABLE ledger')}")


main(case)
