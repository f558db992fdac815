"""The database is down, and a SELECT of a table that the node has not looked up times out; the insert that the client has sent behind it gets 08006, and the session ends.

Control: the node has met the table before.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    node = site.proxy(server)
    client = node.wire(statement_timeout="500ms")
    if CONTROL:
        client.must("SELECT count(*) FROM history")
    server.stop()
    assert until(lambda: not node.ready())
    client.send(Query("SELECT count(*) FROM history"), Query("INSERT INTO history VALUES (1)"))
    assert client.read().code == "57014"
    reply = client.read()
    expect(reply.code and reply.code != "08006", f"the insert got {reply!r}")


main(case)
