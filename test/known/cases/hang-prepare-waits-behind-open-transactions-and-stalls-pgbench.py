"""`pgbench -M prepared` with a mix of scripts stalls for 30 s, and its clients abort.

A Parse with its Sync, which runs nothing, waits in the same queue as transactions. pgbench prepares with the blocking PQprepare,
so the thread that waits also drives the clients whose open transactions hold all backends. All are then "idle in transaction"
until the Parse gets 53300. So does any program that serves several connections from one thread and prepares on first use.
With one script, each client has prepared all before the first BEGIN, which is why 400 clients did not repeat it.

Who meets it: plain use, with more clients than backends. PgBouncer's transaction mode is known for the same stall (not tried here).
Control: -M extended, with the same clients and scripts.
Shows by chance.
"""

import subprocess
import time

from rig import CONTROL, PGBIN, expect, main


def case(site):
    server = site.postgres(max_connections=100, fsync="off")
    server.program("pgbench", "-i", "-s", 2, server.url())
    node = site.proxy(server)
    insert = site.write("insert.sql", "INSERT INTO pgbench_history (aid) VALUES (1)")
    command = [f"{PGBIN}/pgbench", "-n", "-M", "extended" if CONTROL else "prepared", "-c", "600", "-j", "2", "-T", "5"]
    command += ["-f", f"{insert}@8", "-b", "simple-update", "-b", "select-only", node.url()]
    began = time.monotonic()
    done = subprocess.run(["timeout", "45", *command], capture_output=True, check=False, text=True)
    expect(done.returncode == 0, f"a run of 5 s failed after {time.monotonic() - began:.0f} s: {done.stderr[:130]}")


main(case)
