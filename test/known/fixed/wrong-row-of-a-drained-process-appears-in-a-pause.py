"""FINISH UPGRADE cuts an older process at drain-timeout, while its insert waits for the synchronous standby. PAUSE then returns, and the row appears during the pause.

A backend that waits for a standby does not notice the close, so this lasts as long as the standby is away. The client has had 08007.
A dump that is begun after PAUSE lacks a row that the server has. With the process alive, PAUSE ends that backend first.

Who meets it: an ordinary fault: a standby that stalls for longer than drain-timeout, around an upgrade and a pause.
Control: the older process is not finished.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(synchronous_standby_names="*", synchronous_commit="local")
    server.sql("CREATE TABLE ledger (n int)")
    standby = server.backup(standby=True).start()
    node = site.proxy(server, "--drain-timeout", "1s", "--pause-timeout", "1s")
    client = node.wire()
    client.must("INSERT INTO ledger VALUES (1)")
    node.console("UPGRADE")
    standby.stop()
    client.send(Query("INSERT INTO ledger VALUES (2)"))
    waiting = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    if not until(lambda: server.sql(waiting)):
        raise RuntimeError("the insert does not wait")
    if not CONTROL:
        node.console("FINISH UPGRADE")
        client.read()
        until(lambda: len(node.console("SHOW VERSION")) == 1)
    node.console("PAUSE")
    before = server.sql("TABLE ledger")
    standby.start()
    until(lambda: not server.sql(waiting))
    until(lambda: server.sql("TABLE ledger") != before, 1)
    after = server.sql("TABLE ledger")
    expect(before == after, f"when PAUSE returned the table had {before}, and with no RESUME it now has {after}")


main(case)
