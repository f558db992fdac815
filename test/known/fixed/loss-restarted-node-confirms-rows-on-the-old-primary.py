"""A node has moved to a promoted standby. It is restarted while that is down and the old primary is back, takes the old one, and then stays there and confirms rows.

It stays also when the true primary returns. libpq's host list does the same.

Who meets it: an ordinary fault, with an old primary that nobody fences, and a restart of the node while it cannot reach the new one.
Control: the node is not restarted.
"""

from rig import CONTROL, HOST, Refused, expect, main, until


def case(site):
    old = site.postgres()
    old.sql("CREATE TABLE payment (id int)")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    old.stop()
    new.promote()
    if not until(lambda: "timeline=2" in node.log()):
        raise RuntimeError("the node has not moved")
    new.stop()
    old.start()
    if not CONTROL:
        node.process.kill()
        node.process.wait()
        node.wait = False
        node.start()
        until(node.ready, 5)
    new.start()
    assert until(lambda: node.ready() or "both take writes" in node.get("/readyz")[1], 60)
    if not node.ready():
        node.use(new)

    def insert():
        try:
            return node.wire().query("INSERT INTO payment VALUES (1)").ok
        except Refused:
            return False

    if not until(insert):
        raise RuntimeError("no insert succeeds")
    expect(new.sql("TABLE payment"), "with both hosts up, the node confirmed a row that only the old primary has")


main(case)
