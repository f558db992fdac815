"""pg_prepared_statements shows a PREPARE without the rest of the query that it came in.

Control: it comes alone.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    sql = "PREPARE p AS SELECT 2" + ("" if CONTROL else "; SELECT 3")
    same(*(target.sql(sql, "SELECT statement FROM pg_prepared_statements") for target in (server, site.proxy(server))))


main(case)
