"""A transaction holds a row's lock, and a crowd of updates waits for it. Other clients send optimistic updates of that row with an old version,
as in WHERE id = 1 AND version = 3. Those match nothing and need no lock: directly each gets UPDATE 0 at once.
Through the node most wait for as long as the lock is held.

Control: the optimistic updates are for another row.
"""

import time

from rig import CONTROL, Query, main, same, until

WAITS, STALE = "UPDATE docs SET views = views + 1 WHERE id = 1", f"UPDATE docs SET version = version + 1 WHERE id = {2 if CONTROL else 1} AND version = 3"


def case(site):
    pg = site.postgres()
    pg.sql("CREATE TABLE docs (id int PRIMARY KEY, version int, views int)", "INSERT INTO docs VALUES (1, 7, 0), (2, 7, 0)")
    node = site.proxy(pg, "--max-backends", 24)

    def outcomes(endpoint):
        first = [endpoint.wire() for _ in range(9)]
        pairs = [(endpoint.wire(), endpoint.wire()) for _ in range(40)]
        first[0].must(WAITS), first[0].must(STALE)
        holder = pg.wire()
        holder.must("BEGIN; SELECT FROM docs WHERE id = 1 FOR UPDATE")
        [client.send(Query(WAITS)) for client in first]
        assert until(lambda: int(pg.value(f"SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query = '{WAITS}'")) >= 9)
        for waiter, optimist in pairs:
            waiter.send(Query(WAITS)), optimist.send(Query(STALE))
        deadline = time.monotonic() + 5
        replies = [optimist.read(timeout=max(0.01, deadline - time.monotonic())) for _, optimist in pairs]
        holder.must("COMMIT")
        [client.read() for client in first + [waiter for waiter, _ in pairs]]
        return sum(reply.tags == ["UPDATE 0"] for reply in replies)

    same(outcomes(pg), outcomes(node), "of 40 updates that match nothing, answered within 5 s")


main(case)
