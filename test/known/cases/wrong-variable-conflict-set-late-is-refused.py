"""A transaction sets `plpgsql.variable_conflict` behind its first statement. A function that its backend has compiled for another client is refused with 0A000.

Control: it sets that first.
"""

from rig import CONTROL, main, same


def play(endpoint):
    first, second = endpoint.wire(), endpoint.wire()
    first.query("SELECT pick('variable')")
    first.must(";")  # answered once the backend is free again
    second.must("BEGIN" if CONTROL else "BEGIN; SELECT count(*) FROM pg_am")
    second.must("SET LOCAL plpgsql.variable_conflict = use_variable")
    return second.query("SELECT pick('variable')").gist


def case(site):
    server = site.postgres()
    server.sql("CREATE FUNCTION pick(name text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT name FROM (SELECT 1 AS name) t LIMIT 1); END'")
    same(play(server), play(site.proxy(server)))


main(case)
