"""A `MERGE` that is only explained or prepared does not wait for a synchronous standby that is away.

Control: the MERGE only updates.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE k (id int PRIMARY KEY, v int)")
    server.configure(synchronous_standby_names="away")
    server.sql("SELECT pg_reload_conf()")
    time.sleep(0.5)
    merge = "MERGE INTO k USING (SELECT 1 i) x ON id = i WHEN " + ("MATCHED THEN UPDATE SET v = 1" if CONTROL else "NOT MATCHED THEN INSERT VALUES (i, 1)")
    answers = []
    for target in (server, site.proxy(server)):
        client = target.wire()
        for query in ("BEGIN", f"PREPARE p AS {merge}", "SELECT 2"):
            client.must(query)
        answers.append({"EXPLAIN": target.wire().query(f"EXPLAIN {merge}", timeout=5).end, "COMMIT": client.query("COMMIT", timeout=5).end})
    same(*answers)


main(case)
