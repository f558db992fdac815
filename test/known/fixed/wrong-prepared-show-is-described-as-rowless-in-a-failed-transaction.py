"""In a failed transaction, Describe of a prepared SHOW gives 25P02.

Control: the statement is a SELECT.
"""

from rig import CONTROL, SYNC, Describe, Parse, main, same


def case(site):
    server = site.postgres()

    def play(endpoint):
        client = endpoint.wire()
        client.send(Parse("SELECT 2" if CONTROL else "SHOW transaction_isolation", "s"), Describe("S", "s"), SYNC).read()
        client.query("BEGIN; SELECT 1/0")
        reply = client.send(Describe("S", "s"), SYNC).read()
        return reply.kinds, reply.code

    same(play(server), play(site.proxy(server)))


main(case)
