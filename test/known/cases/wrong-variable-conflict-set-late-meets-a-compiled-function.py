"""A transaction sets `plpgsql.variable_conflict` after its first statement, and calls a function that its backend has compiled for another client without that setting.

Control: the setting comes first.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE FUNCTION pick(name text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT name FROM (SELECT 1 AS name) t LIMIT 1); END'")

    def play(endpoint):
        first, second = endpoint.wire(), endpoint.wire()
        first.query("SELECT pick('variable')")
        time.sleep(0.5)  # until the backend is free again
        second.must("BEGIN")
        if not CONTROL:
            second.must("SELECT count(*) FROM pg_am")
        second.must("SET LOCAL plpgsql.variable_conflict = use_variable")
        return second.query("SELECT pick('variable')").gist

    same(play(server), play(site.proxy(server)))


main(case)
