"""Statements of connected clients fail with 42501 after session_replication_role has been set to the value that they already have.

A load script ends with ALTER DATABASE .. SET session_replication_role = origin. A pool that was connected before, and so has origin, then needs more backends.
A new one would start with exactly its values, but the node passes the setting at the login all the same, which the role may not.

Who meets it: plain use, uncommon. A REGRESSION: 30c8bcd7 is right.
Control: the script ends with RESET.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    node = site.proxy(server)
    changes = ["SET session_replication_role = ORIGIN", "SET lo_compat_privileges = false", "RESET ALL"]
    for change in changes[-1:] if CONTROL else changes:
        pool = [node.wire("app") for _ in range(6)]
        server.sql(f"ALTER DATABASE postgres {change}")
        failed = [reply for client in pool if not (reply := client.query("BEGIN; SELECT 2")).ok]
        expect(not failed, f"after {change}, {len(failed)} of 6 clients: {failed[:1]}")
        for client in pool:
            client.close()


main(case)
