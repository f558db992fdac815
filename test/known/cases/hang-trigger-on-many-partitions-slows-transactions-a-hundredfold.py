"""Transactions that insert into a table with 4,000 partitions and a row trigger take about a hundred times as long as directly.

It lasts until each backend has met each partition, so the total grows with the square of the partitions. With 5,000 partitions and
16 clients a node did 65 transactions a second against 10,000 directly, at which rate its 16 backends need 20 minutes. Each new backend begins again.
Other tables' reads in that database had a p99 of 230 ms meanwhile.
Who meets it: plain use: a partition for each tenant or day, and a trigger such as one that sets updated_at.
Control: the table has no trigger.
"""

import time

from rig import CONTROL, expect, main

PARTITIONS, TRANSACTIONS, TIMES = 4000, 200, 25


def case(site):
    server = site.postgres(max_locks_per_transaction=1024, fsync="off")
    owner = server.wire(timeout=60)
    owner.must("CREATE TABLE event (tenant int, updated_at timestamptz) PARTITION BY LIST (tenant)")
    for first in range(0, PARTITIONS, 500):
        owner.must("".join(f"CREATE TABLE event_{n} PARTITION OF event FOR VALUES IN ({n});" for n in range(first, first + 500)))
    if not CONTROL:
        owner.must("CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.updated_at := now(); RETURN NEW; END$$")
        owner.must("CREATE TRIGGER touch BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION touch()")
    owner.must("ANALYZE")
    node = site.proxy(server)

    def median(endpoint):
        client, times = endpoint.wire(), []
        for tenant in range(TRANSACTIONS):
            began = time.monotonic()
            for statement in ("BEGIN", f"INSERT INTO event (tenant) VALUES ({tenant})", "COMMIT"):
                client.must(statement)
            times.append(time.monotonic() - began)
        return 1000 * sorted(times)[len(times) // 2]

    direct, proxied = median(server), median(node)
    told = f"the median transaction took {direct:.1f} ms directly, and {proxied:.1f} ms through the node"
    expect(proxied < TIMES * direct or proxied < 10, told)
    return told


main(case)
