"""More clients wait for one locked row than their role or database may have backends. Their role's insert into another table is still stored.

Control: the limit is max-backends.
"""

from rig import CONTROL, Query, main, same, until

WAITS, FREE = "UPDATE counters SET n = n + 1 WHERE id = 1", "INSERT INTO events VALUES (1)"


def play(site, limit):
    pg = site.postgres()
    pg.sql(
        f"CREATE ROLE app LOGIN CONNECTION LIMIT {10 if limit == 'server' and not CONTROL else -1}",
        "CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0); CREATE TABLE events (n int)",
        "GRANT ALL ON counters, events TO app",
    )
    limits = ["--max-backends", 10] if CONTROL else ["--max-backends", 60] + ([] if limit == "server" else [limit, 10])
    node = site.proxy(pg, "--park-timeout", "15s", *limits)
    bystander, crowd = node.wire("app"), [node.wire("app") for _ in range(12)]
    bystander.must(FREE), bystander.must(WAITS)
    holder = pg.wire()
    holder.must("BEGIN; SELECT FROM counters FOR UPDATE")
    [client.send(Query(WAITS)) for client in crowd]
    until(lambda: int(pg.value(f"SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query = '{WAITS}'")) >= 10, 2)
    direct, proxied = pg.wire().query(FREE), bystander.query(FREE)
    holder.must("COMMIT")
    same(direct.gist, proxied.gist, f"an insert into another table under {limit}")


def case(site):
    for limit in ("--max-database-backends", "--max-role-backends", "server"):
        play(site, limit)


main(case)
