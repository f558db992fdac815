"""The BEGIN of a client with an advisory lock waits at a paused node, and times out or is cancelled; its session ends and the lock is released, where a direct client keeps both.

Control: a SELECT waits in its place.
"""

from rig import CONTROL, expect, main


def case(site):
    node = site.proxy(site.postgres())
    client = node.wire()
    client.must("SET statement_timeout = '2s'")
    client.must("SELECT pg_advisory_lock(1)")
    node.console("PAUSE")
    reply = client.query("SELECT 2" if CONTROL else "BEGIN")
    node.console("RESUME")
    assert reply.code == "57014", reply
    client.query("ROLLBACK")
    after = client.query("SELECT pg_advisory_unlock(1)")
    expect(after.rows == [("t",)], f"after {reply}, the unlock got {after}")


main(case)
