"""A pipeline of which no byte had left the node gets 08007 and loses its session, because its backend ended during a look-up.

The node leases a backend, queues the first statement's Bind, and then reads the definitions behind the second on another backend.
If the first backend ends meanwhile, the node still counts the queued messages as sent. The client is told that its rows may be
committed, though they cannot be, and is disconnected. The campaign met this in most runs with a crash or failover, where the look-up
waits for the new primary: 08007 if the Sync was queued, and otherwise 08006. It explains the lead "a pipeline that was never sent got 08007".

Who meets it: an ordinary fault (a crash, failover or broken link; pg_terminate_backend gives 57P01 and a close), with a pipeline
that passes through, and whose later statement is new to the node or must be verified again.
Control: the new statement is the pipeline's first. The links break during the same look-up, and the client keeps its session.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE orders (note text); CREATE TABLE invoices (id int)")
    link = site.relay(server)
    node = site.proxy(link)
    client, others = node.wire(), [node.wire() for _ in range(3)]
    insert, read = "INSERT INTO orders VALUES ($1)", "SELECT count(*) FROM invoices"
    for other in others:  # so that the node has idle backends
        other.must("BEGIN; SELECT 2")
    for other in others:
        other.must("COMMIT")
    for _ in range(5):
        client.send(Parse(insert), Bind("warm"), Execute(), Parse("SELECT 2"), Bind(), Execute(), SYNC).read()
    seen = {}

    def inspect(direction, data):
        if b"first-order" in data:
            seen.setdefault("order", "after" if "ended" in seen else "before")
        elif direction == "up" and b"invoices".hex().encode() in data and "ended" not in seen:  # the look-up
            seen["ended"] = True
            link.cut()
        return True

    link.inspect = inspect
    statements = [[Parse(insert), Bind("first-order"), Execute()], [Parse(read), Bind(), Execute()]]
    first, second = reversed(statements) if CONTROL else statements
    reply = client.send(*first, *second, SYNC).read()
    if "ended" not in seen or seen.get("order") == "before":
        raise RuntimeError(f"the links were not cut ahead of the request: {seen}, {reply}")
    goes_on = reply.ok or reply.code == "08001" and until(node.ready, 30) and client.query("SELECT 2").ok
    expect(goes_on, f"its link had broken before any of the request was sent, and it got {reply}")


main(case)
