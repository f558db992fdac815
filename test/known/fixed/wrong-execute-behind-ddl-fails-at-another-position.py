"""A query makes a prepared statement's table again without its column, and executes the statement. The error has another position than directly.

Control: the table is made by an earlier query.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(autovacuum="off")

    def play(endpoint):
        client = endpoint.wire()
        client.must("DROP TABLE IF EXISTS t; CREATE TABLE t (n int)")
        client.must("PREPARE numbers AS SELECT n FROM t")
        client.must("DROP TABLE t" + ("; CREATE TABLE t ()" if CONTROL else ""))
        return client.query(("" if CONTROL else "CREATE TABLE t (); ") + "EXECUTE numbers").errors[0].get("P")

    same(play(server), play(site.proxy(server)))


main(case)
