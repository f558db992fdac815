"""A table has two unique keys, id and user_id. A transaction holds the row with id 5, and a crowd of updates waits for it.
Other clients update the row with user_id 5, which is another row, and free. Directly each gets UPDATE 1 at once.
Through the node many wait for as long as the other row's lock is held, and here fail at their statement_timeout (55P03 was seen under lock_timeout).

Control: the free row's user_id is 6.
"""

from rig import CONTROL, Query, main, same, until

USER = 6 if CONTROL else 5
WAITS, FREE = "UPDATE profiles SET views = views + 1 WHERE id = 5", f"UPDATE profiles SET views = views + 1 WHERE user_id = {USER}"


def case(site):
    pg = site.postgres(fsync="off")
    pg.sql("CREATE TABLE profiles (id int PRIMARY KEY, user_id int UNIQUE, views int)", f"INSERT INTO profiles VALUES (5, 9, 0), (2, {USER}, 0)")
    node = site.proxy(pg, "--max-backends", 24)

    def outcomes(endpoint):
        first = [endpoint.wire() for _ in range(9)]
        pairs = [(endpoint.wire(), endpoint.wire()) for _ in range(40)]
        first[0].must(WAITS), first[0].must(FREE)
        for pair in pairs:
            [client.must("SET statement_timeout = '3s'") for client in pair]
        holder = pg.wire()
        holder.must("BEGIN; SELECT FROM profiles WHERE id = 5 FOR UPDATE")
        [client.send(Query(WAITS)) for client in first]
        assert until(lambda: int(pg.value(f"SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query = '{WAITS}'")) >= 9)
        for waiter, bystander in pairs:
            waiter.send(Query(WAITS)), bystander.send(Query(FREE))
        replies = [bystander.read() for _, bystander in pairs]
        holder.must("COMMIT")
        [client.read() for client in first + [waiter for waiter, _ in pairs]]
        return {outcome: sum((reply.code or reply.tags[0]) == outcome for reply in replies) for outcome in ("UPDATE 1", "57014")}

    same(outcomes(pg), outcomes(node), "updates of a free row")


main(case)
