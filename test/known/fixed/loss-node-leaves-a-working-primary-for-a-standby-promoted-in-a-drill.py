"""A node leaves a primary that never failed for a stale copy, which it knows to lack commits. Acknowledged rows vanish, and IDs repeat.

A listed standby does not answer when the node starts (or when the primary is restarted). Later it is promoted on its own, as in a
recovery drill or to get at old data, while the primary goes on. The fix of loss-node-leaves-a-working-primary-for-a-stale-restored-copy
covers only a copy that is met in its first run, and was started after the node. Two ordinary ways are left (set WAY):
  warm       the standby runs with hot_standby = off, so it has "not answered" for the node's whole life; then it is promoted.
  restarted  the host is restored out of reach (here on another port), and then restarted with its usual settings.
Within 2 s the node moves there, logs that the server lacks commits, and confirms rows on it. The true primary is refused from then on.

Who meets it: an operator's drill or slip. New since f9b920d, which stays on the primary.
Control: the node has seen the standby answer (hot_standby = on) before the same promotion; it then stays.
"""

import os
import time

from rig import CONTROL, HOST, expect, main, until

WARM = CONTROL or os.environ.get("WAY", "warm") == "warm"


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE t (id serial PRIMARY KEY, v text)")
    copy = primary.backup()
    copy.configure(restore_command="false", hot_standby="on" if CONTROL else "off")  # log shipping; no segment is full yet
    open(f"{copy.data}/standby.signal", "w").close()
    if WARM:
        copy.start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{copy.port}/postgres?sslmode=disable", use=primary)
    for _ in range(20):
        node.sql("INSERT INTO t (v) VALUES ('before')")
    time.sleep(2)  # the node's checks see these commits

    if WARM:
        copy.promote()
    else:
        copy.configure(port=site.port())
        copy.start().promote()
        copy.stop()
        copy.configure()
        copy.start()
    node.resists(copy, primary, 7)
    until(node.ready)

    seen, given = node.value("SELECT count(*) FROM t"), node.value("INSERT INTO t (v) VALUES ('after') RETURNING id")
    stored = primary.value("SELECT count(*) FROM t")
    copy.stop()
    until(lambda: not node.ready(), 3)
    expect(
        (seen, stored) == ("20", "21"),
        f"the node shows {seen} of 20 acknowledged rows, and gave the next the ID {given}; the primary, which never failed, has {stored} of 21; "
        f"with the copy stopped, /readyz is {node.get('/readyz')[0]}",
    )


main(case)
