"""`upstream` also lists a writable host of another cluster, as in preparing a move. The primary is only restarted in a PAUSE, and the node moves to that host for good.

After RESUME it confirms rows there.

Who meets it: an ordinary operation, with a host list against that advice.
Control: the node is not paused for the restart.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary, other = site.postgres(), site.postgres()
    for server in primary, other:
        server.sql("CREATE TABLE payment (id int)")
    other.stop()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{other.port}/postgres?sslmode=disable")
    other.start()
    console = node.wire(database="pgcarpool")
    if not CONTROL:
        console.must("PAUSE")
    primary.stop()
    until(lambda: "generation=2" in node.log(), 4)
    primary.start()
    until(lambda: "generation=2" in node.log())
    console.query("RESUME")
    if not until(node.ready):
        raise RuntimeError("the node is not ready")
    node.sql("INSERT INTO payment VALUES (1)")
    expect(primary.sql("TABLE payment"), "after a restart of the primary, the node confirmed a row on the other cluster")


main(case)
