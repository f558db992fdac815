"""A queue's table was empty when it was last analyzed, and has an index on the tenant beside its key. A backlog of 300,000 rows arrives.
Each merged UPDATE .. WHERE id = .. AND tenant = .. now reads the tenant's whole backlog by the wrong index. Directly each reads one row.

The case turns autovacuum off. Under load, 1,000 updates a second at 2 ms fell to 150 at up to 3 s, and the form then mostly passed through. That lasts until the next ANALYZE.

Control: the node sees its first update after the backlog has come, with the same statistics.
Found by a model testing at the limits.
"""

import time

from rig import CONTROL, expect, main, until

BACKLOG, UPDATES = 300_000, 50


def case(site):
    server = site.postgres(shared_buffers="128MB", autovacuum="off")
    node = site.proxy(server)

    def play(endpoint, table):
        server.sql(
            f"CREATE TABLE {table} (id bigint PRIMARY KEY, tenant int, tries int DEFAULT 0)", f"CREATE INDEX ON {table} (tenant)", f"VACUUM ANALYZE {table}"
        )
        client = endpoint.wire()
        update = lambda n: client.query(f"UPDATE {table} SET tries = tries + 1 WHERE id = {n} AND tenant = 1")
        if endpoint is node and not CONTROL:
            node.await_merge(lambda: update(0))
        for n in range(0 if CONTROL else 20):
            update(n)
        server.sql(f"INSERT INTO {table} SELECT generate_series(1, {BACKLOG}), 1")
        began = time.monotonic()
        expect(all(update(n + 1).tags == ["UPDATE 1"] for n in range(UPDATES)), "an update has missed its row")
        took = (time.monotonic() - began) / UPDATES
        client.close()
        counts = lambda: server.sql(
            f"SELECT n_tup_upd, (SELECT sum(idx_tup_read) FROM pg_stat_user_indexes i WHERE i.relid = t.relid) FROM pg_stat_user_tables t WHERE relname = '{table}'"
        )[0]
        if endpoint is node:
            node.process.kill()  # its backends report their counts as they end
        until(lambda: int(counts()[0]) >= UPDATES, 60, 0.1)
        return int(counts()[1]) // UPDATES, round(took * 1000, 1)

    direct, proxied = play(server, "direct_jobs"), play(node, "jobs")
    told = f"index entries read, and ms, for each update: {direct} directly, {proxied} through the node"
    expect(proxied[0] < 100 * max(1, direct[0]), told)
    return told


main(case)
