"""While the synchronous standby is away, a role that may not read `pg_proc` hangs in `SET ..; SELECT ..`, and in an UPDATE that finds no row.

Control: no synchronous standby is named.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; CREATE TABLE history (n int); GRANT ALL ON history TO app; REVOKE SELECT ON pg_proc FROM PUBLIC")
    if not CONTROL:
        server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
        time.sleep(1)

    def play(target):
        return [[client.query(query, timeout=4).end for query in queries] for queries in SCRIPTS for client in [target.wire(user="app")]]

    same(play(server), play(site.proxy(server)), "ends")


SCRIPTS = [["SET search_path = public; SELECT * FROM history"], ["BEGIN; SELECT * FROM history; COMMIT"], ["UPDATE history SET n = 1 WHERE n = 2"]]

main(case)
