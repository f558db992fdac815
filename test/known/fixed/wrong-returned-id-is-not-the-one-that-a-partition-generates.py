"""On PostgreSQL 15 a partition may generate a column that its table fills from a sequence. Merged rows there return the drawn value,
and the row has the generated one. So the client gets an ID that is no row's. A column that defaults to now() fares the same.

Who meets it: contrived. 16 refuses to attach such a partition.
Control: the partition has a plain column.
"""

import signal

from rig import CONTROL, Query, Skip, expect, main

CLIENTS, ROUNDS = 30, 5


def case(site):
    if site.version > 15:
        raise Skip("from 16 on, a partition cannot generate a column by itself")
    server = site.postgres()
    server.sql(
        "CREATE TABLE part (number int, id bigserial) PARTITION BY RANGE (number)",
        "CREATE TABLE old_part (number int, id bigint NOT NULL %s)" % ("" if CONTROL else "GENERATED ALWAYS AS (number + 9000000) STORED"),
        "ALTER TABLE part ATTACH PARTITION old_part FOR VALUES FROM (0) TO (1000)",
    )
    node = site.proxy(server)
    clients, returned = [node.wire() for _ in range(CLIENTS)], []
    for first in range(0, ROUNDS * CLIENTS, CLIENTS):
        node.signal(signal.SIGSTOP)  # so that the rows arrive together
        for i, client in enumerate(clients):
            client.send(Query(f"INSERT INTO part (number) VALUES ({first + i}) RETURNING id"))
        node.signal(signal.SIGCONT)
        returned += [client.read().rows[0] for client in clients]
    for number, (got, stored) in enumerate(zip(returned, server.sql("SELECT id FROM part ORDER BY number"), strict=True)):
        expect(got == stored, f"row {number} has the ID {stored[0]}, and its client got {got[0]}")


main(case)
