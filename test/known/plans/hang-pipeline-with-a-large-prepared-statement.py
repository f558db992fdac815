"""A pipeline of under 200 bytes reads a large result, then runs a large statement prepared earlier: it stalls for 30 s and ends in 08007.

Control: the prepared statement is short.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

ROWS = 20_000


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v text)")

    def play(endpoint):
        client, others = endpoint.wire(), [endpoint.wire() for _ in range(4)]
        if not (parsed := client.send(Parse(f"DELETE FROM t WHERE v = '{'x' * (10 if CONTROL else 16 << 20)}'", "s"), SYNC).read()).ok:
            raise RuntimeError(parsed)
        time.sleep(1)
        for other in others:  # one takes the backend that has the statement
            other.must("BEGIN; TABLE t")
        read = Parse(f"SELECT repeat('x', 1000) FROM generate_series(1, {ROWS})") + Bind() + Execute()
        reply = client.send(read, Bind(statement="s"), Execute(), SYNC).read(timeout=45)
        return len(reply.rows), reply.tags, reply.code, reply.end

    direct = play(server)
    if direct != (ROWS, [f"SELECT {ROWS}", "DELETE 0"], None, "I"):
        raise RuntimeError(direct)
    proxied = play(site.proxy(server))
    expect(proxied == direct, f"direct {direct}, through the proxy {proxied}")


main(case)
