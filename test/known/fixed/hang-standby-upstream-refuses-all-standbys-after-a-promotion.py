"""After a failover a standby upstream refuses every standby until the node is restarted.

A standby restarts and is promoted at once, as a failover tool does it. The node's first login there finds it in recovery, and its
next query finds it promoted and on timeline 2. The node keeps that as the newest timeline of the standby upstream. Since a server in
recovery always reports timeline 0, each later standby counts as an old primary: "it is on timeline 0, and this node has seen timeline 2".
Logins get 57P03 and /readyz/NAME fails for good, beside a healthy standby. The same can happen whenever a node moves to a standby or starts.
The campaign met it with no help from a relay, in 2 of its first 4 such failovers with a standby upstream, on a busy machine.

Who meets it: an ordinary fault, if the promotion ends between two queries of a login. The relay only holds the second back until then.
Control: the standby is promoted just after that login, and the node moves on to the new standby.
"""

import threading

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres()
    standby = primary.backup(standby=True).start()
    link, spare = site.relay(standby), site.port()
    config = site.write(
        "pgcarpool.toml",
        f"""
[upstreams.reads]
upstream = "postgres://postgres@{HOST}:{link.port},{HOST}:{spare}/postgres?sslmode=disable"
standby = true
databases = ["replica=postgres"]
""",
    )
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--config", config)

    def is_ready():
        return node.get("/readyz/reads")[0] == 200

    if not until(is_ready):
        raise RuntimeError("the standby upstream did not become ready")
    primary.stop("immediate")
    standby.stop("immediate")
    asked, promoted = threading.Event(), threading.Event()

    def inspect(direction, data):
        if direction == "up" and b"pg_control_system" in data:
            asked.set()
            if not CONTROL:
                promoted.wait(4)
        return True

    link.inspect = inspect
    standby.start()
    if not asked.wait(15) or CONTROL and not until(is_ready):
        raise RuntimeError("the node did not come back to the standby")
    standby.promote()
    promoted.set()

    replacement = standby.backup(standby=True)
    replacement.port = spare
    replacement.configure()
    replacement.start()

    def serves():
        return is_ready() and f":{spare} version" in node.log() and node.value("SHOW port", database="replica") == str(spare)

    expect(until(serves, 20), f"20 s after a new standby has started: {node.get('/readyz/reads')}")


main(case)
