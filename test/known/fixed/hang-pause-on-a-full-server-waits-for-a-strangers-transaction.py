"""On a full server PAUSE does not return, and holds all clients, if a direct client has had a writing transaction open since the node started.

No process was killed, there is no standby, and the disk is fast. The node's role is the manual's unprivileged one. An operator pauses a node in front
of a full server in order to restart that with a higher max_connections.

Who meets it: an ordinary fault beside a long job or a leaked transaction. A REGRESSION: 30c8bcd7 and f9b920d return at once.
Control: the job has committed.
"""

import contextlib
import time

from rig import CONTROL, Refused, expect, main


def case(site):
    server = site.postgres(max_connections=20)
    server.sql("CREATE ROLE app LOGIN", "CREATE ROLE proxy LOGIN", "CREATE TABLE t (v int)", "GRANT ALL ON t TO app")
    direct = [server.wire("app")]
    direct[0].must("BEGIN; INSERT INTO t VALUES (1)" + ("; COMMIT" if CONTROL else ""))
    node = site.proxy(server.url("proxy"), env={"XDG_STATE_HOME": f"{site.dir}/state"})
    console = node.wire("proxy", "pgcarpool")
    time.sleep(4)  # the backend of that login closes
    with contextlib.suppress(Refused):
        while True:
            direct.append(server.wire("app"))
    began = time.monotonic()
    reply = console.query("PAUSE", timeout=40)
    took = time.monotonic() - began
    expect(reply.ok, f"after {took:.0f} s, PAUSE gave {reply}")


main(case)
