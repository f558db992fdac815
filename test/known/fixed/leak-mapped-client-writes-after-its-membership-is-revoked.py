"""A role has its rights only as a member of `app`. After the REVOKE has returned, its client sends an insert: one in an open transaction, and one that holds
an advisory lock. Directly both get 42501. Under role-map both are stored and confirmed.

Control: the client sends its insert 1.5 s after the REVOKE.
Found by a model trying suspected losses.
"""

import time

from rig import CONTROL, main, same


def stored(server, endpoint):
    server.sql("TRUNCATE t")
    for how, first, last in [("open", "BEGIN; SELECT 1", "COMMIT"), ("pinned", "SELECT pg_advisory_lock(1)", "")] * 2:
        server.sql("GRANT app TO pod")
        client = endpoint.wire(user="pod")
        client.must(first)
        server.sql("REVOKE app FROM pod")
        time.sleep(1.5 if CONTROL else 0)
        client.query(f"INSERT INTO t VALUES ('{how}')")
        client.query(last)
        client.close()
    return server.sql("SELECT DISTINCT * FROM t ORDER BY 1")


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE app LOGIN; CREATE ROLE pod LOGIN; CREATE TABLE t (how text); GRANT ALL ON t TO app")
    secrets = site.write("app", "unused").removesuffix("/app")
    node = site.proxy(server, "--role-map", "pod=app", "--backend-password-roles", "app", "--backend-password-dir", secrets)
    same(stored(server, server), stored(server, node), "rows that were sent after the REVOKE")


main(case)
