"""A client whose reply waits for a barrier is not idle, so `idle_session_timeout` takes neither its session nor its advisory lock.

Control: the insert stores a row, so that its own commit does the same wait.
Found by a model checking a record of clients under faults.
"""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE ledger (id int PRIMARY KEY)", "INSERT INTO ledger VALUES (1)", "CREATE ROLE app LOGIN", "GRANT ALL ON ledger TO app")
    standby = primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    until(lambda: primary.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(primary)
    client = node.wire("app")
    client.must("SELECT pg_advisory_lock(7)")

    standby.stop("immediate")
    client.send(Query("SET idle_session_timeout = '4s'"), Query(f"INSERT INTO ledger VALUES ({2 if CONTROL else 1}) ON CONFLICT DO NOTHING"), Query("SELECT 2"))
    assert client.read().ok and until(lambda: primary.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'"), 60)
    time.sleep(5)
    stolen = primary.value("SELECT pg_try_advisory_lock(7)")
    standby.start()
    reply, further = client.read(), client.read()
    expect(stolen == "f" and further.ok, f"while it waited, another's try for its lock gave {stolen}; it then got {reply}, and at once {further}")
    expect(until(lambda: primary.value("SELECT pg_try_advisory_lock(7)") == "t", 60), "the timeout no longer ends it when it is idle")


main(case)
