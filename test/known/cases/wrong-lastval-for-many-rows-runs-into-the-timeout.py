"""`INSERT INTO child SELECT lastval(), ..` of 50,000 rows into a partitioned table takes 100 times as long as directly, and gets 57014 from a `statement_timeout` of 2 s.

So it does for a table with a trigger, and under REPEATABLE READ. Control: the table is not partitioned.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE run (id serial, n int)")
    partitioned = " PARTITION BY RANGE (n); CREATE TABLE step_all PARTITION OF step DEFAULT"
    server.sql("CREATE TABLE step (run int, n int)" + ("" if CONTROL else partitioned))

    def play(target):
        client = target.wire()
        client.must("SET statement_timeout = '2s'")
        client.must("INSERT INTO run (n) VALUES (1)")
        return client.query("INSERT INTO step SELECT lastval(), n FROM generate_series(1, 50000) n").gist

    same(play(server), play(site.proxy(server)))


main(case)
