"""An idle client has once asked for pg_backend_pid(). The primary stalls, and /readyz fails. Only then does the client send an insert. It is put on the
stalled server's backend, and fails with 08001 when the standby is promoted. Any other client's insert waits in the node, and succeeds.

Promise: P69 and P20 (rows that are not under way wait, and go on another backend), and failover.md: "new statements wait in the node".
The operator has vouched for pg_backend_pid. Otherwise the client is pinned, and ends with its backend as a direct one does.
Control: the client does not ask for its ID.
"""

from rig import CONTROL, HOST, Query, expect, main, until


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE t (a int)")
    standby = primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    until(lambda: primary.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    link = site.relay(primary)
    hosts = f"postgres://postgres@{HOST}:{link.port},{HOST}:{standby.port}/postgres?sslmode=disable"
    node = site.proxy(hosts, "--max-backends", 24, "--connect-timeout", "2s", "--plain-functions", "pg_backend_pid")
    client = node.wire()
    client.must("INSERT INTO t VALUES (1)")
    client.must("SELECT 2" if CONTROL else "SELECT pg_backend_pid()")
    client.must("INSERT INTO t VALUES (1)")
    client.read(timeout=1.5)  # clients that were answered in the last half second may be ended
    link.up.clear()
    link.down.clear()
    until(lambda: not node.ready())
    client.send(Query("INSERT INTO t VALUES (2)")).read(timeout=0.5)
    standby.promote()
    reply = client.read()
    expect(reply.ok, f"after the failover the client got {reply}")


main(case)
