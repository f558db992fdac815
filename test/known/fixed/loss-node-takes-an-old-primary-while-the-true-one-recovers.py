"""After a power failure an old primary is up while the true one still recovers. A new node takes the old one, stays there, and confirms rows.

Who meets it: ordinary faults, with an old primary that nobody fences.
Control: the recovery is over when the node starts.
"""

import os

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old = site.postgres()
    old.sql("CREATE TABLE t (v int)")
    new = old.backup(standby=True).start()
    old.stop()
    new.promote()
    new.sql("CHECKPOINT")
    new.stop("immediate")
    old.start()
    history = f"{new.data}/pg_wal/00000002.history"
    os.rename(history, f"{new.home}/history")
    os.mkfifo(history, 0o644)  # the recovery waits to read it
    new.program("pg_ctl", "start", "-W", "-D", new.data, "-l", f"{new.home}/log")

    def recover():
        os.rename(f"{new.home}/history", history)
        with open(history) as file, pipe:
            pipe.write(file.read())

    pipe = open(history, "w")
    if CONTROL:
        recover()
        assert until(lambda: new.log().count("ready to accept connections") == 2, 60)
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable", "--connect-timeout", "1m", wait=False)
    if not CONTROL:
        assert until(lambda: node.ready() or node.awaits_operator(), 60)
        recover()
    assert until(lambda: node.taken() or "both take writes" in node.get("/readyz")[1], 60)
    if not node.taken():
        node.use(new)
    assert until(node.ready, 60)
    node.sql("INSERT INTO t VALUES (1)")
    expect(not old.sql("TABLE t"), "the node confirmed a row that only the old primary has")


main(case)
