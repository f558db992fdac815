"""A backend that has once looked a name up hears of a namesake at its next transaction or new lock, with no proxy too. From then on the name must be new."""

from rig import main, same

USE = "SELECT to_tsvector('c', 'cats')"


def play(server, endpoint, begin):
    server.sql("DROP SCHEMA IF EXISTS old, new CASCADE; CREATE SCHEMA old; CREATE SCHEMA new; CREATE TEXT SEARCH CONFIGURATION old.c (COPY = simple)")
    client = endpoint.wire()
    for sql in (USE, begin, USE):
        client.must(sql)
    server.sql("CREATE TEXT SEARCH CONFIGURATION new.c (COPY = english)")
    answers = [client.must(sql) for sql in (USE, "SELECT FROM pg_largeobject_metadata", USE, "COMMIT", USE)]
    client.close()
    return answers


def case(site):
    server = site.postgres()
    server.sql("ALTER DATABASE postgres SET search_path = new, old")
    node, old, new = site.proxy(server), [("'cats':1",)], [("'cat':1",)]
    for begin in ("BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"):
        direct, proxied = play(server, server, begin), play(server, node, begin)
        same([old, [], new, [], new], direct, "directly")
        same(direct[1:], proxied[1:], begin)


main(case)
