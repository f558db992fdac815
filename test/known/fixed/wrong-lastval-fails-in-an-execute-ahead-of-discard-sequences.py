"""One query runs `EXECUTE` of a `lastval()`, `DISCARD SEQUENCES`, an insert and that `EXECUTE` again; each gets its value.

Control: the query has no DISCARD.
"""

from rig import CONTROL, main, same


def run(client):
    client.must("TRUNCATE t RESTART IDENTITY; PREPARE p AS SELECT lastval()")
    client.must("INSERT INTO t (n) VALUES (1)")
    discard = "" if CONTROL else "DISCARD SEQUENCES;"
    return client.query(f"EXECUTE p; {discard} INSERT INTO t (n) VALUES (2); EXECUTE p").gist


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (id serial, n int)")
    same(run(server.wire()), run(site.proxy(server).wire()))


main(case)
