"""`pg_lock_status` is revoked from `PUBLIC`; every `SELECT` on a `replication=database` connection gets 42501, so no subscription or `pg_recvlogical` can start.

Control: nothing is revoked.
"""

import subprocess

from rig import CONTROL, HOST, PGBIN, main, same


def case(site):
    server = site.postgres(wal_level="logical")
    server.sql("CREATE ROLE cdc LOGIN REPLICATION")
    if not CONTROL:
        server.sql("REVOKE EXECUTE ON FUNCTION pg_lock_status() FROM PUBLIC")
    node = site.proxy(server)

    def outcome(target):
        command = [f"{PGBIN}/pg_recvlogical", "-h", HOST, "-p", str(target.port), "-U", "cdc", "-d", "postgres", "-S", f"s{target.port}", "--create-slot"]
        tool = subprocess.run(command, capture_output=True, text=True, timeout=20, check=False)
        return target.wire(user="cdc", replication="database").query("SELECT 1").gist, tool.returncode, tool.stderr

    same(outcome(server), outcome(node))


main(case)
