"""A role has CONNECTION LIMIT 3, as the manual advises, and three clients, which directly fit. Each runs BEGIN; LISTEN; COMMIT, as psycopg does
without autocommit. All three COMMITs hang for backend-wait, 30 s by default, and then all three sessions are ended although they have committed.
Likewise, if three clients hold advisory locks and one sends LISTEN, that succeeds, and its session is ended at once, so that it loses its lock.

Promise: P15, P141, and backends.md: a limited role's "clients share the backends that it gets".
Cause: listen.Handover keeps the client's backend while the hub opens the role's feed. The budget keeps a place for that (budget.go,
class Listen), but nothing keeps one under the role's limit.
Control: the limit is 4.
"""

import time

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, role):
        server.sql(f"CREATE ROLE {role} LOGIN CONNECTION LIMIT {4 if CONTROL else 3}")
        clients = [endpoint.wire(role) for _ in range(3)]
        for client in clients:
            client.must("BEGIN; LISTEN jobs")
        began = time.monotonic()
        for client in clients:
            client.send(Query("COMMIT"))
        committed = [client.read().ok for client in clients]
        waited = time.monotonic() - began > 15
        server.sql("NOTIFY jobs")
        return committed, waited, [client.read("A").end for client in clients], [client.query("SELECT 2").code for client in clients]

    same(
        play(server, "a"),
        play(site.proxy(server, "--max-backends", 24, "--backend-wait", "20s"), "b"),
        "commits, whether they hung, a notification, and the next errors",
    )


main(case)
