"""Clients read `tenant_N.accounts` by key, for more tenants than a backend keeps statements. A merged read then ran the evicted statement
of another tenant, and got that tenant's rows.

Control: the backend keeps all the statements.
Found by a model testing merged reads and shared plans.
"""

import random

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

TENANTS, MERGED = 12, 2000


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(*(f"CREATE SCHEMA tenant_{n}; CREATE TABLE tenant_{n}.accounts AS SELECT 1 AS id, 'secret of tenant {n}' AS secret" for n in range(TENANTS)))
    node = site.proxy(server, "--convoy-from", "0", "--max-backend-statements", "512" if CONTROL else "4")
    crowd, draw = [node.wire() for _ in range(24)], random.Random(1)
    while node.count('pgcarpool_reads_total{outcome="merged"') < MERGED:
        tenants = draw.choices(range(TENANTS), k=len(crowd))
        for client, n in zip(crowd, tenants):
            client.send(Parse(f"SELECT secret FROM tenant_{n}.accounts WHERE id = $1"), Bind(1), Execute(), SYNC)
        for client, n in zip(crowd, tenants):
            reply = client.read()
            expect(reply.rows == [(f"secret of tenant {n}",)], f"a read of tenant_{n}.accounts got {reply}")


main(case)
