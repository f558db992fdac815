"""A node that has restarted on the true primary forgets the one that it had left, and moves back to it at the next outage.

The database moves to a second host with no promotion, as with a mirrored disk. The first host's stale copy runs by mistake and gets ahead in
transaction IDs. The node is restarted while all is well. Later the true primary stops and the stale one boots: the node confirms rows there.

Who meets it: moves without a promotion; uncommon. 30c8bcd7 and f9b920d keep nothing across a restart either.
Control: the node is not restarted.
"""

import subprocess
import time

from rig import CONTROL, HOST, Refused, Server, expect, main, until


def works(node, sql):
    try:
        node.sql(sql)
        return True
    except (Refused, OSError):
        return False


def case(site):
    old, new = site.postgres(), Server(site)
    old.sql("CREATE TABLE t (v int)")
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable", env={"XDG_STATE_HOME": f"{site.dir}/state"}, use=old)
    old.stop()
    subprocess.check_call(["cp", "-a", old.data, new.data])
    new.configure()
    new.start()
    assert until(node.awaits_operator, 60)
    node.use(new)
    assert until(lambda: works(node, "INSERT INTO t VALUES (1)"), 60)
    if not CONTROL:
        node.process.terminate()
        node.process.wait()
        node.start(use=new)
    old.start().sql(*["INSERT INTO t VALUES (9)"] * 300)
    old.stop()
    new.stop()
    time.sleep(1)
    old.start()
    expect(not until(lambda: works(node, "INSERT INTO t VALUES (2)"), 5), "a row was confirmed on the old primary, which lacks an earlier confirmed one")


main(case)
