"""A database is renamed just after a node's backend has logged in there. That backend's first query must not wait for the renaming, which waits for it.

The relay only times the command. Control: the command comes later.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE DATABASE shop")
    relay, renamer, sent = site.relay(server), server.wire(), []
    node = site.proxy(relay.url(database="shop"))

    def rename():
        sent.append(renamer.send(Query("ALTER DATABASE shop RENAME TO old")))
        until(lambda: server.sql("SELECT FROM pg_locks WHERE classid = 'pg_database'::regclass AND mode = 'AccessExclusiveLock' AND granted"))

    def inspect(direction, data):
        if not sent and direction == "down" and b"K\0\0\0" in data:
            rename()
        return True

    if CONTROL:
        rename()
    else:
        relay.inspect = inspect
        server.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'shop'")
    assert until(lambda: sent, 60)
    reply = renamer.read()
    expect(reply.ok, f"the renaming failed: {reply}")
    expect(until(node.ready, 60), "the node is not ready")


main(case)
