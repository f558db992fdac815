"""lib/pq sends Parse, Describe and Sync ahead of each insert. In a pause that gets 57014 from its statement_timeout, though the insert merges and its form is known.

So a restart in a pause fails that driver's inserts, and those of any driver that prepares a statement just then, but not other merged writes.

Who meets it: an ordinary operation: a pause that outlasts the client's statement_timeout by a second.
Control: the insert comes as one request.
"""

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, expect, main

INSERT = "INSERT INTO event VALUES ($1)"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE event (n int)")
    node = site.proxy(server)
    client = node.wire(statement_timeout="5s")
    for n in range(5):
        client.send(Parse(INSERT), Describe("S"), SYNC).read()
        client.send(Bind(n), Execute(), SYNC).read()
    if not any("t" in row for row in node.console("SHOW SHAPES")):
        raise RuntimeError("the insert does not merge")
    node.console("PAUSE")
    client.send(Parse(INSERT), *([Bind(5), Execute()] if CONTROL else [Describe("S")]), SYNC)
    if (reply := client.read(timeout=10)).end == "silent":
        node.console("RESUME")
        reply = client.read()
    expect(reply.ok, f"in a pause of 10 s it got {reply}")


main(case)
