"""After the operator has gone back to the first primary on purpose, the node leaves it by itself when the abandoned one starts again. Confirmed rows are gone.

The promoted server fails, and the operator returns to the first as failover.md says: restart the node, and name it with USE. Rows are confirmed there.
When the abandoned machine boots, the node moves to it within 2 s, though its primary works, and though its own list says that it had left that server.

Who meets it: a documented failback, while the first server has used fewer transaction IDs since the fork than the abandoned one had.
30c8bcd7 and f9b920d keep no list, so the case's steps do not fit them.
Control: the abandoned server stays down.
"""

from rig import CONTROL, HOST, Refused, expect, main, until


def works(node, sql):
    try:
        node.sql(sql)
        return True
    except (Refused, OSError):
        return False


def case(site):
    first = site.postgres()
    first.sql("CREATE TABLE t (v int)")
    second = first.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{first.port},{HOST}:{second.port}/postgres?sslmode=disable", env={"XDG_STATE_HOME": f"{site.dir}/state"})
    first.stop()
    second.promote()
    assert until(lambda: works(node, "SELECT now()"), 60)
    node.sql(*["INSERT INTO t VALUES (1)"] * 100)
    second.stop()  # the operator gives it up, and goes back as failover.md says
    first.start()
    node.process.terminate()
    node.process.wait()
    node.wait = False
    node.start()
    assert until(node.awaits_operator, 60)
    node.use(first)
    node.sql(*["INSERT INTO t VALUES (2)"] * 10)
    if not CONTROL:
        second.start()
    if until(node.awaits_operator, 8) and not until(lambda: len(node.taken()) > 3, 1):
        node.use(first)
    expect(len(node.taken()) == 3, "the node has left the primary that the operator had named")
    assert until(lambda: works(node, "SELECT now()"), 60)
    left = node.value("SELECT count(*) FROM t WHERE v = 2")
    expect(left == "10", f"of 10 confirmed rows, the node now reads {left}")


main(case)
