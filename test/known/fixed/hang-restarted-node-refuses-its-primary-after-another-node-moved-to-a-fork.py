"""A restarted node refuses the only primary that it ever had, since another has moved to a fork.

A cluster is split: one application's node is moved, in a PAUSE, to a promoted standby. The other node stays on the first primary, and never lists the fork.
They share the state folder, as two nodes of one user do by default. From then on, whenever the node that stayed restarts while its own standby is
down, it stays unready, with "this node had left it for another".

Control: each node has its own folder.
"""

import signal
import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    first = site.postgres()
    standby, split = first.backup(standby=True).start(), first.backup(standby=True).start()
    state = {"XDG_STATE_HOME": f"{site.dir}/state"}
    stays = site.proxy(f"postgres://postgres@{HOST}:{first.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--upstream-fenced", env=state)
    link = site.relay(first)
    moves = site.proxy(link, env=None if CONTROL else state)
    moves.console("PAUSE")
    split.promote()
    link.target = split.port
    link.cut()
    assert until(lambda: moves.log().count("found the primary") == 2, 60)
    moves.console("RESUME")
    time.sleep(3)  # the node that stays may note its primary again
    stays.sql("CREATE TABLE t (v int)")
    standby.stop()
    stays.signal(signal.SIGTERM)
    stays.process.wait()
    stays.wait = False
    stays.start()
    expect(until(stays.ready, 60), f"the node refuses the only primary that it ever had: {stays.log().splitlines()[-1]}")


main(case)
