"""An idle client has once asked for pg_backend_pid(). The synchronous standby is promoted, and the primary is stopped at once.
That client is ended with 57P01. One that never asked goes on at the new primary.

The operator has vouched for pg_backend_pid. Otherwise the client is pinned, and ends with its backend as a direct one does.
Control: the client does not ask for its ID.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE t (a int)")
    standby = primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    until(lambda: primary.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(
        f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--max-backends", 24, "--plain-functions", "pg_backend_pid"
    )
    client, other = node.wire(), node.wire()
    client.must("TABLE t" if CONTROL else "SELECT pg_backend_pid()")
    other.must("TABLE t")
    time.sleep(1.5)  # clients that were answered in the last half second may be ended
    standby.promote()
    primary.stop()
    until(lambda: "generation=2" in node.log() and node.ready(), 30)
    other.must("TABLE t")
    reply = client.query("TABLE t")
    expect(reply.ok, f"after the switchover the client got {reply}")


main(case)
