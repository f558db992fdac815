"""A restarted node goes back to the primary that it has left, if another upstream leads to a copy of the cluster.

The node serves production (two hosts) and, in a section of its own, a staging server that was made from a base backup. Production fails over.
Then the node restarts while only the old primary answers, and confirms rows there.
A second node of the same user or volume ("pods may share it") has the same effect as the section.

Who meets it: whoever serves a physical copy beside its original. 30c8bcd7 and f9b920d keep nothing, so they fail the control too.
Control: staging was made by initdb.
"""

from rig import CONTROL, HOST, Refused, expect, main, until


def works(node, sql, **login):
    try:
        node.sql(sql, **login)
        return True
    except (Refused, OSError):
        return False


def case(site):
    old = site.postgres()
    old.sql("CREATE TABLE t (v int)")
    new, staging = old.backup(standby=True).start(), site.postgres() if CONTROL else old.backup().start()
    config = site.write("node.toml", f'[upstreams.staging]\nupstream = "{staging.url()}"\ndatabases = ["staging=postgres"]\n')
    url = f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable"
    node = site.proxy(url, "--config", config, env={"XDG_STATE_HOME": f"{site.dir}/state"})
    assert until(lambda: works(node, "SELECT now()") and works(node, "SELECT now()", database="staging"), 60)
    old.stop()
    new.promote()
    assert until(lambda: works(node, "INSERT INTO t VALUES (1)"), 60)

    node.process.terminate()
    node.process.wait()
    new.stop()
    old.start()
    node.wait = False
    node.start()
    assert until(lambda: node.ready() or node.awaits_operator(), 60)
    expect(not works(node, "INSERT INTO t VALUES (2)"), "a row was confirmed on the old primary")


main(case)
