"""A transaction that sets `plpgsql.variable_conflict` too late for a new backend is refused a function that was compiled for another client. Set first, it applies."""

from rig import main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE FUNCTION pick(name text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT name FROM (SELECT 1 AS name) t LIMIT 1); END'")

    def play(endpoint, late):
        first, second = endpoint.wire(), endpoint.wire()
        first.query("SELECT pick('variable')")
        first.must(";")  # answered once the backend is free again
        second.must("BEGIN")
        if late:
            second.must("SELECT count(*) FROM pg_am")
        second.must("SET LOCAL plpgsql.variable_conflict = use_variable")
        return second.query("SELECT pick('variable')")

    same(play(server, False).gist, play(site.proxy(server), False).gist)
    if (late := play(site.proxy(server), True)).code != "0A000":  # which is wrong-variable-conflict-set-late-is-refused
        same(play(server, True).gist, late.gist)


main(case)
