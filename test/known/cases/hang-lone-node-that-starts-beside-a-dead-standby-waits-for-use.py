"""A listed standby is down, and the only node starts. It cannot know that this host has not been promoted, so it serves nobody until USE. libpq goes on.

Control: the standby answers.
Found by a model reading the manual's limits.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres()
    standby = primary.backup(standby=True)
    if CONTROL:
        standby.start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable", wait=False)
    assert until(lambda: node.ready() or node.awaits_operator(), 60)
    expect(node.ready(), node.get("/readyz")[1])


main(case)
