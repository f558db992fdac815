"""A prepared statement that passes through meets its lock_timeout at a locked table; the 55P03 has a position, where a direct client's has none.

Control: the request parses the statement.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)")

    def error(endpoint):
        client, holder = endpoint.wire(options="-c lock_timeout=500"), server.wire()
        parse = Parse("INSERT INTO t SELECT generate_series(1, 2)", "s")
        if not CONTROL:
            client.send(parse, SYNC).read()
        holder.must("BEGIN; LOCK t")
        reply = client.send(*([parse] if CONTROL else []), Bind(statement="s"), Execute(), SYNC).read()
        holder.must("ROLLBACK")
        return reply.code, reply.errors[0].get("P")

    same(error(server), error(site.proxy(server)))


main(case)
