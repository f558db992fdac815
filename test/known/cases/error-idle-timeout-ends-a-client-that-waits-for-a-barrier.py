"""A client that is waiting for its reply is ended by `idle_session_timeout`, and loses its advisory lock meanwhile.

Its insert was skipped, so the node holds the reply until a barrier has reached the synchronous standby. All that time the client's backend is idle.
If the standby is away for longer than the timeout, the server ends that backend. Another client takes the lock, and the first is then told of its success.

Who meets it: a pinned client whose role has an idle_session_timeout, when the standby is away or the barrier is slow for that long.
Control: the insert stores a row, so that its own commit does the same wait.
Cause: `awaitBarrier` in internal/session/commit.go waits without `StopIdleTimer` (internal/session/relay/line.go), which other waits of the node call.
Fix to consider: stop the idle timers wherever the node holds a backend while its client awaits a reply, in the one place where such waits begin.
Shows by chance.
Found by a model checking a record of clients under faults.
"""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE ledger (id int PRIMARY KEY)", "INSERT INTO ledger VALUES (1)", "CREATE ROLE app LOGIN", "GRANT ALL ON ledger TO app")
    primary.sql("ALTER ROLE app SET idle_session_timeout = '2s'")
    standby = primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    until(lambda: primary.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(primary)
    client = node.wire("app")
    client.must("SELECT pg_advisory_lock(7)")

    standby.stop("immediate")
    client.send(Query(f"INSERT INTO ledger VALUES ({2 if CONTROL else 1}) ON CONFLICT DO NOTHING"))
    time.sleep(3)
    stolen = primary.value("SELECT pg_try_advisory_lock(7)")
    standby.start()
    reply, further = client.read(), client.query("SELECT 2")
    expect(stolen == "f" and further.ok, f"while it waited, another's try for its lock gave {stolen}; it then got {reply}, and at once {further}")


main(case)
