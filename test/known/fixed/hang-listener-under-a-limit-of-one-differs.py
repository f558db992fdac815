"""A client whose role has CONNECTION LIMIT 1 listens, works and is notified, in a drawn order. Each reply and notification must be a direct client's.

At the end it is terminated. Control: the limit is 2.
"""

import random

from rig import CONTROL, main, same

STEPS = [
    "LISTEN a", "LISTEN b", "LISTEN a; LISTEN b", "UNLISTEN a", "UNLISTEN *", "DISCARD ALL", "BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SELECT 1/0",
    "NOTIFY a, 'own'", "SELECT pg_notify('b', 'own')", "INSERT INTO job VALUES (1)", "SELECT count(*) > -1 FROM job", "SELECT pg_listening_channels() ORDER BY 1",
    "SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock_all()", "SET work_mem = '5MB'", "DO 'BEGIN LISTEN b; END'", None, None, None, None,
]  # fmt: skip


def play(server, endpoint, name):
    client, notifier, draw = endpoint.wire(user=name, database=name), server.wire(database=name), random.Random(1)
    notifier.must("CREATE TABLE job (id int); GRANT ALL ON job TO PUBLIC")
    seen, heard = [], []
    for n, step in enumerate([*draw.choices(STEPS, k=300), "ROLLBACK", "LISTEN a", "SELECT 2"]):
        if step is None:
            notifier.must(f"NOTIFY a, '{n}'; NOTIFY b, '{n}'")
        reply = client.query(step or "SELECT 2")  # which ends the race with an UNLISTEN
        seen.append((step, reply.gist))
        heard += reply.notifications
    notifier.must("SELECT count(pg_notify('a', i::text)) FROM generate_series(1, 5000) i")
    idle = [client.read("A").notifications for _ in range(5000)]
    server.sql(f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '{name}'")
    return seen, heard, idle, client.read().end


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    for name in "direct", "worker":
        server.sql(f"CREATE ROLE {name} LOGIN CONNECTION LIMIT {2 if CONTROL else 1}", f"CREATE DATABASE {name}")
    for what, direct, proxied in zip(
        ["replies", "notifications", "those while idle", "the end"], play(server, server, "direct"), play(server, node, "worker"), strict=True
    ):
        same(direct, proxied, what)


main(case)
