"""A client sends "SET client_encoding = 'LATIN1'; LISTEN orders", and the first payload with an accent ends its session.

Control: SET and LISTEN are two queries.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    steps = ["SET client_encoding = 'LATIN1'", "LISTEN orders"]

    def play(endpoint):
        client = endpoint.wire()
        for sql in steps if CONTROL else ["; ".join(steps)]:
            client.must(sql)
        server.sql("NOTIFY orders, 'café'")
        reply = client.read(upto="A", timeout=5)
        return [payload.encode(errors="surrogateescape") for _, payload in reply.notifications], reply.code, reply.end

    same(play(server), play(node), "payloads, error and end")


main(case)
