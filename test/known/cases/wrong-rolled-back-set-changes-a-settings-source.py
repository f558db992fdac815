"""A client sets, in a transaction that it rolls back, the value that it has given at login. pg_settings then has the source "session", and directly "client".

Control: it sends no SET.
Found by a model testing borrowed backends.
"""

from rig import CONTROL, main, same


def play(endpoint):
    client = endpoint.wire(options="-c lock_timeout=6min")
    for sql in "BEGIN", "SELECT count(*) FROM t", "SELECT 2" if CONTROL else "SET lock_timeout = '6min'", "ROLLBACK":
        client.must(sql)
    others = [endpoint.wire(options="-c lock_timeout=6min") for _ in range(4)]
    for other in others:
        other.must("BEGIN; TABLE t")
    return client.must("SELECT source FROM pg_settings WHERE name = 'lock_timeout'")


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t ()")
    same(play(server), play(site.proxy(server)))


main(case)
