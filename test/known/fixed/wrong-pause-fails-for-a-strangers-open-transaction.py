"""PAUSE fails, and leaves the node paused, because of a direct client's open transaction that began before the node's last start or UPGRADE.

The synchronous standby is present and healthy, no process was killed, and the transaction is in another database. PAUSE holds all
clients for 5 s, gives 55000, and tells the operator to bring the standby back or to end that server process. So does each later PAUSE
while the job lasts. The first PAUSE after an upgrade fails so even for a job that began later, since only then is the older process missed.

Who meets it: plain use: a synchronous standby, a proxy's role without pg_read_all_stats, and a long job.
Control: the job begins after the upgrade and one PAUSE and RESUME.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    primary = site.postgres()
    primary.sql("CREATE ROLE proxy LOGIN", "CREATE DATABASE warehouse")
    primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    until(lambda: primary.sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(primary.url(user="proxy"), "--pause-timeout", "15s")
    job = primary.wire(database="warehouse")
    if not CONTROL:
        job.must("BEGIN; CREATE TABLE nightly AS SELECT 1")
    node.sql("UPGRADE", user="proxy", database="pgcarpool")
    time.sleep(3)
    if CONTROL:
        node.sql("PAUSE", "RESUME", user="proxy", database="pgcarpool")
        job.must("BEGIN; CREATE TABLE nightly AS SELECT 1")
    began = time.monotonic()
    reply = node.wire(user="proxy", database="pgcarpool").query("PAUSE")
    expect(reply.ok, f"after {time.monotonic() - began:.1f} s PAUSE gave {reply}")


main(case)
