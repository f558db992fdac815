"""`lastval()` fails with 55000 for an earlier transaction's ID behind a `setval` in the same statement.

Control: nothing comes between the draw and the call.
"""

from rig import CONTROL, main, same


def play(endpoint):
    client = endpoint.wire()
    client.must("SELECT nextval('own')")
    return client.query("SELECT lastval()" if CONTROL else "SELECT setval('other', 5), lastval()").code


def case(site):
    server = site.postgres()
    server.sql("CREATE SEQUENCE own", "CREATE SEQUENCE other")
    same(play(server), play(site.proxy(server)))


main(case)
