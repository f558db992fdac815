"""A node with one host follows a failover. It later starts with both hosts while only the old primary answers, and confirms a row there.

It had followed by a restart with only the new primary, behind an address that moved, or by a restart with only another cluster.

Who meets it: whoever lists the second host after a failover, with an old primary that nobody fences.
Control: the node lists both hosts throughout.
"""

import contextlib

from rig import CONTROL, HOST, Refused, expect, main, until


def play(site, way):
    def run(*hosts, wait=True):
        use = hosts[0] if CONTROL and wait else None
        hosts = ",".join(f"{HOST}:{host.port}" for host in ((old, new) if CONTROL else hosts))
        return site.proxy(f"postgres://postgres@{hosts}/postgres?sslmode=disable", env={"XDG_STATE_HOME": f"{site.dir}/{way}"}, wait=wait, use=use)

    def stop(node):
        node.process.terminate()
        node.process.wait()

    first = site.postgres()
    new = site.postgres() if way == "cluster" else first.backup(standby=True).start()
    old, address = site.relay(first), site.relay(first)
    node = run(address if way == "address" else old)
    old.inspect = lambda *_: False  # cut off, and never stopped
    if way != "cluster":
        new.promote()
    if way == "address":
        address.target = new.port
        address.cut()
        assert until(lambda: "timeline=2" in node.log(), 60)
    else:
        stop(node)
        node = run(new)
    stop(node)
    new.stop()
    old.inspect = lambda *_: True
    node = run(old, new, wait=False)
    assert until(lambda: node.ready() or node.awaits_operator(), 60)
    with contextlib.suppress(Refused):
        node.sql("CREATE TABLE t AS SELECT 1")
    return first.value("SELECT to_regclass('t')")


def case(site):
    lost = [way for way in (["restart"] if CONTROL else ["restart", "address", "cluster"]) if play(site, way)]
    expect(not lost, f"a row was confirmed on the old primary after: {lost}")


main(case)
