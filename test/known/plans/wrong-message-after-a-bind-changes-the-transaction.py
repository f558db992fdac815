"""After a change of TimeZone, a simple query behind a Bind is not committed on 18, and a Describe between Bind and Execute fails a VACUUM.

Control: the time zone stays as it was at the statement's Parse.
"""

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, Query, main, same

REQUESTS = {
    "query": Bind(statement="dated") + Query("INSERT INTO t VALUES (1)"),
    "vacuum": Parse("VACUUM t") + Bind() + Describe("S", "dated") + Execute() + SYNC,
}


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")
    node = site.proxy(server)

    def play(endpoint, request):
        server.sql("DELETE FROM t")
        client = endpoint.wire(TimeZone="UTC")
        client.send(Parse("SELECT '2020-01-01'::timestamptz", "dated"), SYNC).read()
        client.must(f"SET TimeZone = '{'UTC' if CONTROL else 'Asia/Tokyo'}'")
        reply, rows = client.send(request).read(), server.sql("TABLE t")
        client.close()
        return reply.code, reply.end, rows

    direct = {name: play(server, request) for name, request in REQUESTS.items()}
    if direct != {"query": (None, "I", [("1",)]), "vacuum": (None, "I", [])}:
        raise RuntimeError(direct)
    same(direct, {name: play(node, request) for name, request in REQUESTS.items()})


main(case)
