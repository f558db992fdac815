"""One client sets `plpgsql.variable_conflict` and calls a function, and the next client's call of that function follows the first client's setting.

Control: the first client does not call the function.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(session_preload_libraries="plpgsql")
    server.sql(
        "CREATE TABLE item AS SELECT 'column' AS name",
        "CREATE FUNCTION pick(name text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT name FROM item); END'",
    )

    def play(endpoint):
        first, second = endpoint.wire(), endpoint.wire()
        first.must("SET plpgsql.variable_conflict = use_variable")
        time.sleep(0.5)  # each time, until the backend is free again
        second.must("SET plpgsql.variable_conflict = use_column")
        time.sleep(0.5)
        if not CONTROL:
            first.must("SELECT pick('variable')")
        time.sleep(0.5)
        return [second.query("SELECT pick('variable')").gist for _ in range(3)]

    same(play(server), play(site.proxy(server)))


main(case)
