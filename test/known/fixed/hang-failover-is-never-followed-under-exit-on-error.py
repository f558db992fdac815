"""The servers have exit_on_error on, and the proxy's role lacks pg_monitor. After a plain failover or switchover the node never takes the promoted standby: "permission denied for function pg_ls_waldir".

Control: exit_on_error is off.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old = site.postgres(exit_on_error="off" if CONTROL else "on")
    old.sql("CREATE ROLE proxy LOGIN")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://proxy@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    old.stop()
    assert until(lambda: not node.ready(), 60)
    new.promote()
    expect(until(node.ready, 60), f"after the promotion /readyz is {node.get('/readyz')}")


main(case)
