"""A copy of the stopped server is restored, does more transactions than it has lost, and takes the primary's address. A client whose row is gone stays connected.

Who meets it: a restore that is worked on elsewhere first, and not promoted. A direct client is disconnected.
Control: the restored server does no work.
"""

import subprocess

from rig import CONTROL, Server, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)")
    restored = Server(site)
    server.stop()
    subprocess.check_call(["cp", "-a", server.data, restored.data])
    restored.configure()
    node = site.proxy(server.start())
    client = node.wire()
    client.must("INSERT INTO t VALUES (1)")
    node.console("PAUSE"), node.console("RESUME")  # so the node has seen that commit
    server.stop()
    if not CONTROL:
        restored.start().sql("DO 'BEGIN FOR i IN 1..100 LOOP INSERT INTO t VALUES (0); COMMIT; END LOOP; END'")
        restored.stop()
    restored.port = server.port
    restored.configure()
    restored.start()
    assert until(lambda: "generation=2" in node.log() and node.ready(), 60)
    expect(client.query("SELECT count(*) FROM t WHERE v = 1").rows != [("0",)], "the client has outlived its row")


main(case)
