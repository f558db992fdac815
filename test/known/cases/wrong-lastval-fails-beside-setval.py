"""`lastval()` fails with 55000 for an earlier transaction's ID behind a `setval` in the same statement or in a function, in an `EXECUTE` behind `ALTER SEQUENCE`, and behind DDL and an insert that drew nothing.

Control: nothing comes between the draw and the call.
"""

from rig import CONTROL, main, same

PLAYS = (
    "SELECT setval('other', 5), lastval()",
    "SELECT skip(); SELECT lastval()",
    "ALTER SEQUENCE other RESTART; EXECUTE own",
    "DROP TABLE IF EXISTS brief; CREATE TABLE brief (n int); INSERT INTO brief VALUES (1); DROP TABLE brief; SELECT lastval()",
    "CREATE TABLE IF NOT EXISTS note (n int); INSERT INTO note VALUES (1)",
)


def case(site):
    server = site.postgres()
    server.sql("CREATE SEQUENCE own", "CREATE SEQUENCE other", "CREATE FUNCTION skip() RETURNS bigint LANGUAGE sql AS $$SELECT setval('other', 9)$$")

    def play(endpoint, request):
        client = endpoint.wire()
        client.must("SELECT nextval('own'); PREPARE own AS SELECT lastval()")
        if not CONTROL and request.startswith("CREATE"):
            client.must(request)
        return client.query("SELECT lastval()" if CONTROL or request.startswith("CREATE") else request).code

    node = site.proxy(server)
    same([play(server, request) for request in PLAYS], [play(node, request) for request in PLAYS])


main(case)
