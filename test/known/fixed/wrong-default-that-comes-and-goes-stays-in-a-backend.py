"""A role that has no default gets one and loses it again while one backend logs in; clients that log in afterwards get the value that has gone.

The relay only times the two ALTER ROLE commands. Control: they both come before that login.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    relay = site.relay(server)
    node = site.proxy(relay)
    holders = [node.wire(user="app") for _ in range(6)]
    holders[0].must("BEGIN; SELECT 2")
    time.sleep(1)
    steps = ["SET app.tenant = 'passing'", "RESET app.tenant"]

    def inspect(direction, data):
        starts, is_ready = b"user\0app\0" in data, direction == "down" and b"K\0\0\0" in data
        while steps and (starts and (CONTROL or len(steps) == 2) or is_ready and len(steps) == 1):
            server.sql(f"ALTER ROLE app {steps.pop(0)}")
        return True

    relay.inspect = inspect
    for holder in holders[1:]:
        holder.must("BEGIN; SELECT 2")
    for holder in holders:
        holder.must("COMMIT")
    time.sleep(6)
    same(
        *(
            {client.must("BEGIN; SELECT current_setting('app.tenant', true)")[0] for client in [target.wire(user="app") for _ in range(10)]}
            for target in (server, node)
        )
    )


main(case)
