"""A restarted node leaves its working primary for a stale copy at an earlier host, if the copy was taken after the move, and confirmed rows are gone.

The disk moves from host a to host b with no promotion, and the node follows. Later a backup of b is restored and started at a, as a test of that backup.
The running node stays on b, and confirms rows. At its next restart it takes a, the first in the list, though b answers and is the last primary in its notes.

Control: the backup is from before the move.
"""

import shutil
import subprocess

from rig import CONTROL, HOST, Server, expect, main, until


def case(site):
    a, b = site.postgres(), Server(site)
    a.sql("CREATE TABLE t (v int)")
    node = site.proxy(f"postgres://postgres@{HOST}:{a.port},{HOST}:{b.port}/postgres?sslmode=disable", use=a)
    early = a.backup()
    a.stop()
    subprocess.run(["cp", "-a", a.data, b.data], check=True)
    shutil.rmtree(a.data)
    b.configure()
    b.start()
    assert until(node.awaits_operator, 60)
    node.use(b)
    if not until(lambda: "generation=2" in node.log() and node.ready(), 60):
        raise RuntimeError("the node has not followed the disk")
    node.sql("INSERT INTO t VALUES (1)")

    copy = early if CONTROL else b.backup()
    copy.port = a.port
    copy.configure()
    copy.start()
    node.sql(*["INSERT INTO t VALUES (2)"] * 10)
    node.process.terminate()
    node.process.wait()
    node.wait = False
    node.start()
    assert until(lambda: node.ready() or node.awaits_operator(), 60)
    if not node.ready():
        node.use(b)
    left = node.value("SELECT count(*) FROM t")
    expect(left == "11", f"of 11 confirmed rows the restarted node reads {left}; the primary has {b.value('SELECT count(*) FROM t')}")


main(case)
