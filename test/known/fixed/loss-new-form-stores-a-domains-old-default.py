"""A form that the node first met soon after ALTER DOMAIN .. SET DEFAULT stored and returned the old default, for a minute.

Control: the migration changes the same default on the column (ALTER TABLE .. SET DEFAULT).
Found by a model testing tenants and bad rows.
"""

import signal

from rig import CONTROL, Query, expect, main

CLIENTS = 40


def crowd(node, clients, statements):
    node.signal(signal.SIGSTOP)
    for client, sql in zip(clients, statements):
        client.send(Query(sql))
    node.signal(signal.SIGCONT)
    replies = [client.read() for client in clients]
    assert all(reply.ok for reply in replies), replies
    return replies


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        "CREATE DOMAIN currency AS text DEFAULT 'HRK'",
        "CREATE SCHEMA acme",
        "CREATE TABLE acme.orders (id bigserial PRIMARY KEY, note text, cents bigint, currency currency)",
    )
    node = site.proxy(server)
    old = [node.wire() for _ in range(CLIENTS)]
    crowd(node, old, ["INSERT INTO acme.orders (note) VALUES ('old code')"] * CLIENTS)

    server.sql("ALTER TABLE acme.orders ALTER currency SET DEFAULT 'EUR'" if CONTROL else "ALTER DOMAIN currency SET DEFAULT 'EUR'")

    new, told = [node.wire() for _ in range(CLIENTS)], {}
    for _ in range(3):
        for reply in crowd(node, new, [f"INSERT INTO acme.orders (cents) VALUES ({n}) RETURNING id, currency" for n in range(CLIENTS)]):
            told.update(reply.rows)
    for _ in range(3):
        values = ["'USD'" if n % 2 else "DEFAULT" for n in range(CLIENTS)]
        crowd(node, new, [f"INSERT INTO acme.orders (note, cents, currency) VALUES (NULL, 1000, {value})" for value in values])

    stored = dict(server.sql("SELECT id, currency FROM acme.orders WHERE cents < 1000"))
    mistold = sum(stored[id] != currency for id, currency in told.items())
    stale = int(server.value("SELECT count(*) FROM acme.orders WHERE cents IS NOT NULL AND currency = 'HRK'"))
    expect(
        not stale and not mistold,
        f"after the default became EUR, {stale} of {3 * CLIENTS // 2} rows that said DEFAULT were stored with HRK, "
        f"and {mistold} of {len(told)} clients were told HRK for a row that has EUR",
    )
    assert node.count('pgcarpool_inserts_total{outcome="merged"') >= 6 * CLIENTS, "the rows did not merge"


main(case)
