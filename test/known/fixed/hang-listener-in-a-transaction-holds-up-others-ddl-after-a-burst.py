"""A listener that is 32 MiB behind in a transaction makes others' DROP DATABASE hang.

A listener has a transaction open, with no lock or snapshot, during a burst. A direct client's DROP DATABASE of ANOTHER database then gets no answer,
nor does CREATE INDEX CONCURRENTLY in the same one. Directly both return at once. The listener gains nothing: its COMMIT still gets 53200.

Promise: P74, P14.
Cause: session/notify/pace.go, awaitRoom stops reading the feed's socket. The server's process then blocks in its write, within the transaction in which
it reads the queue, and takes no signal barrier. A direct listener's process sends nothing while its transaction is open.
Control: a smaller burst.
"""

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)

    def run(target):
        server.sql("CREATE DATABASE other")
        listener = target.wire()
        listener.must("LISTEN c")
        listener.must("BEGIN")
        listener.must("SELECT 1")
        server.sql(f"SELECT count(pg_notify('c', i || repeat('x', 7000))) FROM generate_series(1, {1000 if CONTROL else 12000}) i")
        if target is node:  # until the node reads no more
            counts = []
            until(
                lambda: (
                    counts.append([x for x in node.get("/metrics")[1].splitlines() if x.startswith("pgcarpool_notifications_total")])
                    or counts[-3:] == counts[-1:] * 3
                ),
                step=0.3,
            )
        reply = server.wire().query("DROP DATABASE other", 8)
        listener.close()
        return reply.gist

    same(run(server), run(node), "another client's DROP DATABASE of another database")


main(case)
