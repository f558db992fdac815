"""An idle node with `max-backends = 16` and four replication connections cannot be upgraded, though 11 of its places are free.

UPGRADE fails after 15 s: "a new process needs 4 of the 16, and the running ones cannot spare them; raise it, or end older
processes". There is no older process, and the console does not list the connections that are the cause. The same holds for any
node whose replication connections take their quarter: with 8 to 11, one pg_basebackup or two CDC streams.

Who meets it: plain use, with max-backends set.
Control: three replication connections.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", 16)
    streams = [node.wire(replication="database") for _ in range(3 if CONTROL else 4)]
    reply = node.wire(database="pgcarpool").query("UPGRADE", timeout=40)
    held = server.value("SELECT count(*) - 1 FROM pg_stat_activity WHERE client_port > 0")
    expect(reply.ok, f"with {len(streams)} replication connections and {held} of 16 places taken, UPGRADE gave {reply}")


main(case)
