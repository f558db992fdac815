"""A restarted node refuses the only primary that it has ever had, if the node of a staging copy starts before it while its standby is down.

Staging was restored from production's backup, so it is on timeline 2. Both nodes have run side by side, under one user or on one volume.

Control: production's node starts first.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres()
    standby, copy = primary.backup(standby=True).start(), primary.backup(standby=True).start()
    copy.promote()
    shared = {"XDG_STATE_HOME": f"{site.dir}/state"}
    production = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--upstream-fenced", env=shared)
    staging = site.proxy(copy, env=shared)
    for node in (staging, production):
        node.process.terminate()
        node.process.wait()
    standby.stop()

    if not CONTROL:
        staging.start()
    production.wait = False
    production.start()
    expect(until(production.ready, 60), f"the node refuses its only primary: {production.get('/readyz')[1]}")


main(case)
