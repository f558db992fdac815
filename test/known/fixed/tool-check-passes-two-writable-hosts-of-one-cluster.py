"""`upstream` lists an old primary that nobody has fenced, and its promoted standby. `check` says ok on each line, and names only the second.

That is the state in which nodes lose rows: one that was running stays on the old primary, and one that starts now takes the new.
A copy that was started on the same timeline passes too.

Who meets it: an ordinary fault: a failover with no fence.
Control: the old primary is stopped.
"""

import os
import subprocess

from rig import CONTROL, HOST, PGCARPOOL, expect, main


def case(site):
    old = site.postgres()
    new = old.backup(standby=True).start()
    new.promote()
    if CONTROL:
        old.stop()
    url = f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable"
    addresses = ["--listen", f"{HOST}:{site.port()}", "--http", f"{HOST}:{site.port()}"]
    env = {"PATH": os.defpath, "HOME": site.dir}
    check = subprocess.run([PGCARPOOL, "check", "--upstream", url, *addresses], capture_output=True, text=True, env=env, check=False)
    told = check.returncode != 0 or f":{old.port}" in check.stdout + check.stderr
    expect(CONTROL or told, f"both hosts take writes, and check exits with {check.returncode} and never names the old primary")


main(case)
