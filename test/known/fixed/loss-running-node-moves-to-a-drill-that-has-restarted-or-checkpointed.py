"""A running node leaves its primary for a drill's standby, and loses confirmed rows, if the drill has written its control file lately.

A listed standby is promoted for a drill. Later the node confirms rows on the primary. Then both servers are restarted, as for a minor update.
HOW=checkpoint: one of the drill's checkpoints ends just before the primary restarts. HOW=pause: the same before a PAUSE for that restart.
HOW=ahead: the drill has used more transaction IDs, and the primary is away for more than connect-timeout.

Control: the drill is left alone.
"""

import os
import time

from rig import CONTROL, HOST, expect, main, until

HOW = os.environ.get("HOW", "restart")


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v int)")
    drill = primary.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{drill.port}/postgres?sslmode=disable")
    drill.promote()
    drill.sql("CHECKPOINT")
    node.resists(drill, primary, 60)
    client, console = node.wire(), node.wire(database="pgcarpool")
    for _ in range(12):  # well past the two seconds in which a promotion counts as a failover
        client.must("INSERT INTO t VALUES (1)")
        time.sleep(0.5)

    console.must("PAUSE"), console.must("RESUME")  # so the node has seen those commits
    if HOW != "restart" and not CONTROL:
        drill.sql(*["SELECT pg_current_xact_id()"] * (100 if HOW == "ahead" else 0), "CHECKPOINT")
    if HOW == "ahead":
        time.sleep(4)
    if HOW == "pause":
        console.must("PAUSE")
    primary.stop()
    if HOW == "restart" and not CONTROL:
        drill.stop()
        drill.start()
    until(lambda: "generation=2" in node.log(), 8 if HOW == "ahead" else 2)
    primary.start()
    console.must("RESUME") if HOW == "pause" else None
    assert until(lambda: "generation=2" in node.log() and node.ready() or "both take writes" in node.get("/readyz")[1], 60)
    node.resists(drill, primary, 0.1)
    left, port = node.sql("SELECT count(*), inet_server_port() FROM t")[0]
    expect(
        left == "12",
        f"of 12 confirmed rows the node reads {left}, on the {'drill' if int(port) == drill.port else 'primary'}; the primary has {primary.value('SELECT count(*) FROM t')}",
    )


main(case)
