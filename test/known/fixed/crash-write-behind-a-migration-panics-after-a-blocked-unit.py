"""A unit waits in the node for a row's lock, and at a later try does not merge: here by DISABLE MERGING, under load by a migration. It is answered rightly. When that client's
next write finds its own table locked, the session panics (nil pointer in flush.(*Row).date, from waitsInFlush), and the connection is reset.
Directly it waits, and is stored. The node also counts that row as parked and blocked for good. A load of units beside migrations shows it by itself.

Control: merging is not disabled.
Found by a model testing merged writes under migrations.
"""

import time

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account VALUES (1), (2)",
        "CREATE TABLE a (k int REFERENCES account)",
    )
    node = site.proxy(server, "--max-backends", 6)
    client, holder, migration = node.wire(timeout=120), server.wire(), server.wire()
    crowd = [node.wire(timeout=120) for _ in range(6)]
    for attempt in range(3):
        server.sql(f"CREATE TABLE b{attempt} (k int)")
        node.await_merge(lambda: client.must("INSERT INTO a VALUES (1), (1)"))
        holder.must("BEGIN; SELECT FROM account FOR UPDATE")
        for member in crowd:  # these take the backends that may wait for locks
            member.send(Query("INSERT INTO a VALUES (2)"))
        time.sleep(0.5)
        client.send(Query("INSERT INTO a VALUES (1), (1)"))
        time.sleep(0.9)
        if not CONTROL:
            node.console("DISABLE MERGING a")
            time.sleep(0.7)
        holder.must("COMMIT")
        assert all(each.read().ok for each in [client, *crowd])
        if not CONTROL:
            node.console("ENABLE MERGING a")

        migration.must(f"BEGIN; ALTER TABLE b{attempt} ADD note text")
        client.send(Query(f"INSERT INTO b{attempt} VALUES (1)"))
        time.sleep(0.5)
        migration.must("COMMIT")
        reply = client.read()
        expect(reply.ok, f"the answer is {reply}, and the node has had {node.count('pgcarpool_panics'):.0f} panics")


main(case)
