"""A link that breaks as a Sync commits a Query inside a pipeline leaves the outcome uncertain."""

from rig import CONTROL, FLUSH, SYNC, Bind, Execute, Parse, Query, Skip, expect, main, until


def case(site):
    if site.version < 18:
        raise Skip("the Query commits by itself")
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")
    relay = site.relay(server)
    client, insert = site.proxy(relay).wire(), "INSERT INTO t SELECT 1"
    client.send(Parse("TABLE t"), Bind(), Execute(), FLUSH).read("C")
    client.send(Parse(insert), Bind(), Execute(), FLUSH).read("C") if CONTROL else client.send(Query(insert)).read()
    relay.down.clear()
    client.send(SYNC)
    assert until(lambda: server.sql("TABLE t"))
    relay.cut()
    relay.down.set()
    reply = client.read()
    expect(reply.code in ("08007", None), f"the row is stored, and the client gets {reply}")


main(case)
