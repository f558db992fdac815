"""`check` says "ok .. commits wait for the standbys X" while X is away and only an asynchronous replica is connected. Every commit would hang.

With no replica at all it warns. A backup or a logical reader hides the absence in the same way.

Who meets it: plain use, with a standby whose application_name does not match synchronous_standby_names.
Control: no replica is connected.
"""

import os
import subprocess

from rig import CONTROL, HOST, PGCARPOOL, expect, main, until


def case(site):
    server = site.postgres()
    if not CONTROL:
        server.backup(standby=True).start()
        until(lambda: server.sql("SELECT FROM pg_stat_replication WHERE state = 'streaming'"))
    server.sql("ALTER SYSTEM SET synchronous_standby_names = db2", "SELECT pg_reload_conf()")
    until(lambda: server.value("SHOW synchronous_standby_names") == "db2")
    addresses = ["--listen", f"{HOST}:{site.port()}", "--http", f"{HOST}:{site.port()}"]
    env = {"PATH": os.defpath, "HOME": site.dir}
    report = subprocess.run([PGCARPOOL, "check", "--upstream", server.url(), *addresses], capture_output=True, text=True, env=env, check=False).stdout
    (line,) = [line for line in report.splitlines() if " failover " in line]
    expect(not line.startswith("ok"), f"no synchronous standby is connected, and check says: {line}")


main(case)
