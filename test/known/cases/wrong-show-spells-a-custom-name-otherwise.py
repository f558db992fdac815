"""`SHOW` names its column as the backend first had a custom setting spelt, and not as the client did.

Control: all spell it alike.
"""

from rig import CONTROL, Query, main, same


def play(endpoint):
    endpoint.sql("SET app.secret = 1", ";")
    client = endpoint.wire()
    client.must("SET app.secret = 1" if CONTROL else 'SET "App"."Secret" = 1')
    return client.send(Query("SHOW app.secret"))._next()


def case(site):
    server = site.postgres()
    same(play(server), play(site.proxy(server)))


main(case)
