"""A role has CONNECTION LIMIT 1. Its worker is killed in a statement, and its successor connects as soon as it is let in, and sends LISTEN.
Directly that is when the old session has gone, and all works. The node lets it in while it still counts the old client, so its LISTEN goes to the hub,
which takes the only place. From then on each of its statements waits for backend-wait and gets 53300, although it is the role's only client.

Promise: P15.
Cause: pool.HasOnePlace needs members.Len() == 1 at the moment of the first LISTEN, and session.listensAlone never asks again once there is a listener.
Control: the first worker ends its statement and leaves in good time.
"""

import contextlib

from rig import CONTROL, Query, Refused, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE one LOGIN CONNECTION LIMIT 1", "CREATE ROLE two LOGIN CONNECTION LIMIT 1")

    def restart(endpoint, user):
        def connect():
            with contextlib.suppress(Refused):
                return endpoint.wire(user)

        def count(condition):
            return server.value(f"SELECT count(*) FROM pg_stat_activity WHERE usename = '{user}' AND {condition}")

        old = endpoint.wire(user).send(Query("SELECT pg_sleep(3)"))
        until(lambda: count("wait_event = 'PgSleep'") == "1")
        if CONTROL:
            old.read()
        old.socket.close()
        if CONTROL:
            until(lambda: count("true") == "0")
        new = until(connect)
        new.must("LISTEN jobs")
        return [new.query("SELECT 2").gist for _ in range(2)]

    same(restart(server, "one"), restart(site.proxy(server, "--backend-wait", "15s"), "two"), "the successor's queries")


main(case)
