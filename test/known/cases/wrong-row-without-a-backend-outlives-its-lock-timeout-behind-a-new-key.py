"""An insert with a `lock_timeout` of 0.5 s waits for a key that an open transaction has inserted. Others have all backends that may wait for locks.
It gets no 55P03, and is stored when that transaction rolls back.

Control: nobody else waits.
Cause: internal/merge/flush/holder.go. Only a committed row shows who holds it, so nothing proves one long wait.
Found by a model fixing the same for locked rows.
"""

from rig import CONTROL, Query, expect, main, until

CROWD = 0 if CONTROL else 8


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE t (k int PRIMARY KEY)")
    node, holder = site.proxy(server, "--max-backends", 8), server.wire()
    client, crowd = node.wire(lock_timeout="500ms"), [node.wire() for _ in range(CROWD)]
    node.await_merge(lambda: client.must("INSERT INTO t VALUES (100)") + server.sql("DELETE FROM t"))
    holder.must("BEGIN; INSERT INTO t SELECT generate_series(0, 20)")
    for k, other in enumerate(crowd, 1):
        other.send(Query(f"INSERT INTO t VALUES ({k})"))
    assert CONTROL or until(lambda: server.sql("SELECT FROM pg_locks WHERE waitstart < now() - interval '2 s'"), 60)
    reply = client.query("INSERT INTO t VALUES (0)", timeout=4)
    holder.must("ROLLBACK")
    expect(reply.code == "55P03", f"no answer within 4 s, and then {client.read(timeout=2)}")


main(case)
