"""`lastval()` fails with 55000 for an earlier transaction's ID behind a `setval` in the same statement, and behind an insert and a `DROP` in the same query.

Control: nothing comes between the draw and the call.
"""

from rig import CONTROL, main, same

PLAYS = (
    "SELECT setval('other', 5), lastval()",
    "DROP TABLE IF EXISTS brief; CREATE TABLE brief (n int); INSERT INTO brief VALUES (1); DROP TABLE brief; SELECT lastval()",
)


def case(site):
    server = site.postgres()
    server.sql("CREATE SEQUENCE own", "CREATE SEQUENCE other")

    def play(endpoint, request):
        client = endpoint.wire()
        client.must("SELECT nextval('own')")
        return client.query("SELECT lastval()" if CONTROL else request).code

    node = site.proxy(server)
    same([play(server, request) for request in PLAYS], [play(node, request) for request in PLAYS])


main(case)
