"""In a database with an implicit cast from smallint to text, as old applications install, no write merged.

Control: the cast is not implicit.
"""

import re

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql(f"CREATE CAST (smallint AS text) WITH INOUT AS {'ASSIGNMENT' if CONTROL else 'IMPLICIT'}", "CREATE TABLE t (id bigserial PRIMARY KEY, k int)")
    node = site.proxy(server, "--study-wait", "20s")
    node.sql(*(f"INSERT INTO t (k) VALUES ({k})" for k in range(20)))
    merged = int(re.search(r'pgcarpool_inserts_total{outcome="merged"} (\d+)', node.get("/metrics")[1])[1])
    expect(merged >= 15, f"{merged} of 20 plain inserts merged; the server logged {set(re.findall(r'ERROR: +(.*)', server.log()))}")


main(case)
