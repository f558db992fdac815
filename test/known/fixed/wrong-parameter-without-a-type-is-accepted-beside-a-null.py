"""An insert compares an untyped parameter with NULL, by IS DISTINCT FROM. Directly that fails with 42P18, since the server makes it a test
for NULL and never gives the parameter a type. Through a node the row is stored.

Who meets it: contrived; a query builder that writes NULL for one side may get there, but its statement never works directly.
Control: the other side is a string.
"""

from rig import CONTROL, main, same

OTHER = "'b'" if CONTROL else "NULL"
INSERT = f"INSERT INTO t (changed) VALUES ({OTHER} IS DISTINCT FROM $1)"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (changed boolean)")
    direct, client = server.wire().execute(INSERT, "a").gist, site.proxy(server).wire()
    for _ in range(3):
        same(direct, client.execute(INSERT, "a").gist)


main(case)
