"""A killed node resets, and does not close, a postgres.js client that has sent a statement behind one that waits. Calls of postgres.js 3 then never settle.

That driver pipelines whenever all its connections are busy, and a session reads no input while its row is in a batch. The kernel resets a socket
that has unread input. With postgres.js 3.4.13, its default pool and 4,000 inserts a second that were repeated on an error, three kills left 46, 4
and 28 calls unanswered for good, in three runs; without kills none was. No confirmed row was missing. These are that driver's login and messages.
The journal names this as left over, and a killed backend can do the same, but the manual promises a close with no condition.

Who meets it: an ordinary fault, under a load that fills the driver's pool.
Control: nothing is sent behind the insert.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until

INSERT = "insert into event (kind) values ($1)"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE event (kind text)")
    link = site.relay(server)
    node = site.proxy(link)
    client = node.wire(client_encoding="UTF8", application_name="postgres.js")
    client.send(Parse(INSERT, "s"), Bind("first", statement="s"), Execute(), SYNC).read()

    def hold_its_reply(direction, data):
        if direction == "up" and b"waiting" in data:
            link.down.clear()
        return True

    link.inspect = hold_its_reply
    client.send(Bind("waiting", statement="s"), Execute(), SYNC)
    if not until(lambda: server.sql("SELECT FROM event WHERE kind = 'waiting'")):
        raise RuntimeError("the row was not sent")
    if not CONTROL:
        client.send(Bind("behind", statement="s"), Execute(), SYNC)
    node.process.kill()
    node.process.wait()
    end = client.read().end
    expect(end == "closed", f"the connection of postgres.js was {end}")


main(case)
