"""`carpoolbench fleet report` ends with no audit if the database restarts while it waits for the machines' records.

Control: the database is not restarted.
"""

import os
import subprocess
import time

from rig import CONTROL, PGCARPOOL, expect, main, until

BENCH = os.path.join(os.path.dirname(PGCARPOOL), "carpoolbench")
DURATION = 3


def case(site):
    server = site.postgres()
    start = int(time.time()) + 6
    plan = ["--database", server.url(), "--machines", "1", "--start-at", str(start), "--lead", "2s"]
    plan += ["--clients", "4", "--rate", "200", "--warm-up", "0s", "--duration", f"{DURATION}s"]
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    report = site.spawn([BENCH, "fleet", "report", *plan], **output)
    load = site.spawn([BENCH, "fleet", "load", *plan, "--machine", "0"], **output)

    until(lambda: time.time() > start + DURATION + 0.1, 30)
    if report.poll() is not None:
        raise RuntimeError(f"the report ended early: {report.stdout.read()}")
    if not CONTROL:
        server.stop()
        server.start()

    said = report.communicate(timeout=90)[0]
    expect(report.returncode == 0, f"the report exited with {report.returncode}: {said[-300:]}")
    if load.wait(30):
        raise RuntimeError(f"the load failed: {load.stdout.read()}")


main(case)
