"""A transaction whose link breaks before its last insert and its COMMIT have left the node is not told that it may have committed.

The node has sent the request's first part, and the links break while it reads the definitions behind a new statement.
Control: the client sends no Flush, so that nothing has been sent when the links break. It gets 08001.
Found by a model checking a record of clients under faults.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Execute, Parse, expect, main


def run(sql, *values):
    return Parse(sql) + Bind(*values) + Execute()


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE orders (note text); CREATE TABLE invoices (note text)")
    link = site.relay(server)
    node = site.proxy(link)
    client, others, seen = node.wire(), [node.wire() for _ in range(3)], []
    for sql in ("BEGIN; SELECT 2", "COMMIT"):  # so that the node has idle backends
        for other in others:
            other.must(sql)
    first = run("BEGIN") + run("INSERT INTO orders VALUES ($1)", "order")
    for _ in range(5):
        client.send(first, run("COMMIT"), SYNC).read()

    def inspect(direction, data):
        if b"last-invoice" in data:
            seen.append("sent")
        elif direction == "up" and b"invoices".hex().encode() in data and not seen:  # the look-up
            seen.append("cut")
            link.cut()
        return True

    link.inspect = inspect
    if not CONTROL:
        client.send(first, FLUSH).read("C")
        client.read("C")
    reply = client.send(first if CONTROL else b"", run("INSERT INTO invoices VALUES ($1)", "last-invoice"), run("COMMIT"), SYNC).read()
    if seen[:1] != ["cut"]:
        raise RuntimeError(f"the links were not cut ahead of the insert: {seen}, {reply}")
    expect(reply.code != "08007", f"its link had broken before its COMMIT was sent, and it got {reply}")


main(case)
