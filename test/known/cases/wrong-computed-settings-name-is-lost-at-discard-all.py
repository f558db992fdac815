"""A client makes a custom setting by a computed name, and sends DISCARD ALL. It then reads as NULL, and directly as ''.

Control: the name is a constant.
"""

from rig import CONTROL, main, same

NAME = "'app.tenant'" if CONTROL else "name"


def play(endpoint):
    client = endpoint.wire()
    client.must(f"SELECT set_config({NAME}, '1', false) FROM names")
    client.must("DISCARD ALL")
    return client.must("SELECT current_setting('app.tenant', true)")


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE names AS SELECT 'app.tenant' AS name")
    same(play(server), play(site.proxy(server)))


main(case)
