"""A node leaves a working primary for a backup that is restored on the standby's host after the node has started, and confirms rows on that copy.

The standby's host is down for a restore drill, at a quiet hour. A node is restarted. The restore ends, as every point-in-time recovery does,
on a new timeline. Within 2 s the node moves there, though its primary never failed. Its rows go when the copy is thrown away.

Who meets it: a restore or promotion drill on a listed host, in a window with no writes. A REGRESSION: 30c8bcd7 stays.
Control: one row is written between the node's start and the end of the restore.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v int)", "INSERT INTO t VALUES (1)")
    copy = primary.backup()
    copy.configure(restore_command="false")
    open(f"{copy.data}/recovery.signal", "w").close()
    node = site.proxy(
        f"postgres://postgres@{HOST}:{primary.port},{HOST}:{copy.port}/postgres?sslmode=disable", env={"XDG_STATE_HOME": f"{site.dir}/state"}, use=primary
    )
    time.sleep(2.5)
    if CONTROL:
        node.sql("INSERT INTO t VALUES (1)")
    copy.start()
    node.resists(copy, primary)
    until(node.ready)
    node.sql(*["INSERT INTO t VALUES (2)"] * 10)
    kept = primary.value("SELECT count(*) FROM t WHERE v = 2")
    expect(kept == "10", f"of 10 confirmed rows the primary, which never failed, has {kept}")


main(case)
