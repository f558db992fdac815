"""A report groups by ROLLUP (a CASE over the status, the status). Once reads merged, the subtotal of the open tickets was labelled 'closed'.

Control: the same query groups by position, as ROLLUP (1, 2).
Found by a model trying public bug reports.
"""

from rig import CONTROL, main, same

STATE = "CASE WHEN status IN ('new', 'assigned') THEN 'open' ELSE 'closed' END"
GROUPS = "1, 2" if CONTROL else f"{STATE}, status"
REPORT = f"SELECT {STATE} AS state, status, count(*) FROM ticket WHERE project = 7 GROUP BY ROLLUP ({GROUPS}) ORDER BY 3, 2"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE ticket (id serial PRIMARY KEY, project int, status text)",
        "INSERT INTO ticket (project, status) SELECT 7, s FROM (VALUES ('new', 1), ('assigned', 2), ('done', 4), ('wontfix', 8)) v (s, n), generate_series(1, n)",
    )
    node = site.proxy(server, "--convoy-from", "0")
    direct, reporter = server.wire().query(REPORT), node.wire()
    while node.count('pgcarpool_reads_total{outcome="merged"') < 10:
        same(direct.gist, reporter.query(REPORT).gist, "the report")


main(case)
