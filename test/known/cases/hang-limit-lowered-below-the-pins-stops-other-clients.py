"""A reload lowers `max-backends` or `max-role-backends` below the number of pins; they stay, and every other statement and insert under that limit is refused until enough have ended.

Control: the new limit leaves room.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")
    node = site.proxy(server, "--config", site.write("node.toml", "max-backends = 24"), "--backend-wait", "3s", "--park-timeout", "3s")
    pinned, other = [node.wire() for _ in range(12)], node.wire()
    for key, client in enumerate(pinned):
        client.must(f"SELECT pg_advisory_lock({key})")
    site.write("node.toml", f"max-backends = {20 if CONTROL else 8}")
    node.console("RELOAD")
    replies = other.query("TABLE t"), other.query("INSERT INTO t VALUES (1)")
    expect(all(reply.ok for reply in replies), f"with {len(node.console('SHOW SERVERS'))} backends, another client got {replies}")


main(case)
