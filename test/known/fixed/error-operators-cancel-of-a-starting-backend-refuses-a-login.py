"""An operator cancels all that waits, and hits a backend that is starting for a client's login. The node opens another.

Control: nobody cancels.
Found by a model checking a record of clients under faults.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, expect, main, until

STARTING = "FROM pg_locks l WHERE NOT granted AND NOT EXISTS (SELECT FROM pg_stat_get_activity(l.pid) WHERE usesysid = 10)"


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE DATABASE shop")
    node, operator = site.proxy(server), server.wire(database="shop")
    operator.must("BEGIN; LOCK pg_class")
    login = ThreadPoolExecutor().submit(node.wire, "app", "shop")
    assert until(lambda: server.sql(f"SELECT {'pid' if CONTROL else 'pg_cancel_backend(pid)'} {STARTING}"), 60)
    assert CONTROL or until(lambda: "canceling statement" in server.log(), 60)
    operator.must("ROLLBACK")
    expect(login.exception() is None, f"the login got {login.exception()}")
    login.result().must("SELECT 2")


main(case)
