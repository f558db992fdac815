"""A PL/pgSQL function that should empty the caller's temporary table empties the permanent one, after another client has called it.

Control: the other client does not call the function.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE staging (n int)",
        "CREATE FUNCTION clear_above(least_kept int) RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM staging WHERE n > least_kept; END'",
    )

    def play(endpoint):
        server.sql("DELETE FROM staging", "INSERT INTO staging VALUES (1), (2), (3)")
        other = endpoint.wire()
        for _ in range(3):
            other.must("BEGIN; CREATE TEMP TABLE report (n int) ON COMMIT DROP; COMMIT")
            other.must("SELECT 2" if CONTROL else "SELECT clear_above(100)")
        worker = endpoint.wire()
        time.sleep(0.2)  # so that the worker finds the same backend free
        worker.must("CREATE TEMP TABLE staging AS SELECT 7 n")
        worker.must("SELECT clear_above(0)")
        return {"temporary": worker.must("TABLE pg_temp.staging"), "permanent": server.sql("SELECT n FROM staging ORDER BY n")}

    direct = play(server)
    if direct != {"temporary": [], "permanent": [("1",), ("2",), ("3",)]}:
        raise RuntimeError(direct)
    same(direct, play(site.proxy(server)), "rows")


main(case)
