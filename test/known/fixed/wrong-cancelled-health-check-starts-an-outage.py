"""A watchdog keeps cancelling the node's own backends. The node takes a cancelled health check for an outage, in which logins get 57P03.

Who meets it: an operator's script that cancels too much.
Control: nothing is cancelled.
"""

import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    node, watchdog = site.proxy(server, "--connect-timeout", "1m"), server.wire()
    for _ in range(1500):
        watchdog.must(f"SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'pgcarpool%' AND {not CONTROL}")
        time.sleep(0.002)
    outages = [line for line in node.log().splitlines() if "cannot reach" in line]
    expect(not outages, f"{outages[:1]}")


main(case)
