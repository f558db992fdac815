"""An UPGRADE gives a database a section of its own, with the same hosts. That confirms rows on an old primary which the node has left.

After a failover the old primary has come back unfenced, and the node rightly refuses it. The operator uses a restart of the true
primary, in a PAUSE, to apply the new settings. The default upstream goes on waiting, but the new section takes the old primary, and
stays there until it scouts the true one. Renaming a section should do the same.

Who meets it: a fault and an operation together.
Control: the upgrade adds no section.
"""

import time

from rig import CONTROL, HOST, Refused, expect, main, until


def case(site):
    old = site.postgres()
    old.sql("CREATE DATABASE shop")
    old.sql("CREATE TABLE t (v int)", database="shop")
    new = old.backup(standby=True).start()
    url = f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable"
    node = site.proxy(url, "--config", site.write("node.toml", ""))
    console = node.wire(database="pgcarpool")
    old.stop()
    new.promote()
    until(lambda: "timeline=2" in node.log() and node.ready())
    old.start()

    console.must("PAUSE")
    new.stop()
    time.sleep(2)
    if not CONTROL:
        site.write("node.toml", f'[upstreams.shop]\nupstream = "{url}"\ndatabases = ["shop"]\n')
    if not (reply := console.query("UPGRADE")).ok:
        return f"the upgrade was refused: {reply}"
    console.must("RESUME")

    def write():
        try:
            return node.sql("INSERT INTO t VALUES (1) RETURNING v", database="shop")
        except Refused:
            return None

    acknowledged = until(write, 3)
    new.start()
    expect(
        not acknowledged or new.sql("TABLE t", database="shop"), f"the primary lacks an acknowledged row; the old one has {old.sql('TABLE t', database='shop')}"
    )


main(case)
