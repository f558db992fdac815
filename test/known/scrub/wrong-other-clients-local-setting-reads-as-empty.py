"""One client makes a local setting under a computed name, and another then reads it as '' in place of NULL, so its cast to int fails.

Control: the name is a literal.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    name = "'app.user_id'" if CONTROL else "'app.' || 'user_id'"

    def play(endpoint):
        first, other = endpoint.wire(), endpoint.wire()
        first.must(f"SELECT set_config({name}, '7', true)")
        return other.query("SELECT current_setting('app.user_id', true)::int").gist

    for _ in range(4):
        same(play(server), play(node), "the other client's answer")


main(case)
