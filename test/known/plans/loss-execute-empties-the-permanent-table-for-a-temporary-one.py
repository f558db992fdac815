"""One client repeats a query that makes a temporary table and EXECUTEs a DELETE on it: the second time empties the permanent table.

Control: the statements go as separate queries.
"""

from rig import CONTROL, main, same

JOB = ["BEGIN", "CREATE TEMP TABLE staging (n int) ON COMMIT DROP", "EXECUTE clear", "COMMIT"]


def case(site):
    server = site.postgres()

    def play(endpoint):
        server.sql("DROP TABLE IF EXISTS staging", "CREATE TABLE staging AS SELECT generate_series(1, 3) n")
        client = endpoint.wire()
        client.must("PREPARE clear AS DELETE FROM staging")
        for query in (JOB if CONTROL else ["; ".join(JOB)]) * 5:
            client.must(query)
        return server.sql("SELECT n FROM staging ORDER BY n")

    direct = play(server)
    if len(direct) != 3:
        raise RuntimeError(direct)
    same(direct, play(site.proxy(server)), "rows of the permanent table")


main(case)
