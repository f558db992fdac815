"""A role may not read the sequence of `lastval()`. The error is right, but for its routine and line, which are those of `currval()`.

Control: the call is in the draw's transaction.
"""

from rig import CONTROL, main, same


def play(endpoint):
    client = endpoint.wire()
    client.must(f"{'BEGIN' if CONTROL else ''}; SELECT nextval('s')")
    client.must("SET ROLE other")
    return client.query("SELECT lastval()").errors


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE other; CREATE SEQUENCE s")
    same(play(server), play(site.proxy(server)))


main(case)
