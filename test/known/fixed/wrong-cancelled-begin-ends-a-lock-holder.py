"""A client keeps its session and its advisory lock when its query with a BEGIN times out at a paused node."""

from rig import CONTROL, expect, main


def case(site):
    node = site.proxy(site.postgres())
    client = node.wire()
    client.must("SET statement_timeout = '2s'")
    client.must("SELECT pg_advisory_lock(1)")
    node.console("PAUSE")
    reply = client.query("SELECT 2" if CONTROL else "BEGIN; SELECT 2")
    node.console("RESUME")
    assert reply.code == "57014", reply
    client.query("ROLLBACK")
    after = client.query("SELECT pg_advisory_unlock(1)")
    expect(after.rows == [("t",)], f"after {reply}, the unlock got {after}")


main(case)
