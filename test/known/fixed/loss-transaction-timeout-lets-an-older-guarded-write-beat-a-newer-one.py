"""The role has `transaction_timeout = 1h`. A row is locked. A client sends an upsert with `WHERE t.at < EXCLUDED.at`, and once the server has it another
sends a newer one directly. Both are confirmed, and the older value stays: the newer write is lost with no error. The release keeps the newer. It needs PostgreSQL 17.

Control: no transaction_timeout.
Found by a model testing the fixes to lending and to blocked rows.
"""

from rig import CONTROL, Query, Skip, main, same, until

UPSERT = "INSERT INTO t VALUES (%d, '%s', now()) ON CONFLICT (k) DO UPDATE SET v = EXCLUDED.v, at = EXCLUDED.at WHERE t.at < EXCLUDED.at"


def case(site):
    if site.version < 17:
        raise Skip("no transaction_timeout")
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; GRANT ALL ON SCHEMA public TO app", f"ALTER ROLE app SET transaction_timeout = '{0 if CONTROL else '1h'}'")
    server.sql("CREATE TABLE t (k int PRIMARY KEY, v text, at timestamptz); INSERT INTO t SELECT g, '', now() FROM generate_series(0, 9) g", user="app")
    watcher, holder, newer = server.wire(), server.wire(), server.wire(user="app")

    def play(endpoint):
        older, lost = endpoint.wire(user="app"), 0
        for k in range(5):
            for _ in range(5):
                older.query(UPSERT % (9, ""))
            holder.must(f"BEGIN; SELECT FROM t WHERE k = {k} FOR UPDATE")
            older.send(Query(UPSERT % (k, "older")))
            assert until(lambda: watcher.must("SELECT 1 FROM pg_locks WHERE NOT granted"), step=0)
            newer.send(Query(UPSERT % (k, "newer")))
            assert until(lambda: watcher.must("SELECT 1 FROM pg_locks WHERE NOT granted AND waitstart < now() - interval '0.5 s'"))
            holder.must("COMMIT")
            older.read(), newer.read()
            lost += watcher.must(f"SELECT v FROM t WHERE k = {k}") == [("older",)]
        return lost

    same(play(server), play(site.proxy(server)), "rounds of five in which the older value has stayed")


main(case)
