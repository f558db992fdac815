"""Under exit_on_error, a SAVEPOINT outside a block ends a direct session with 25P01. Through a node it gets 08007, and the session stays.

Control: the setting is off.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(target):
        client = target.wire()
        client.must(f"SET exit_on_error = {not CONTROL}")
        reply = client.query("SAVEPOINT a")
        return reply.code, reply.end

    same(play(server), play(site.proxy(server)))


main(case)
