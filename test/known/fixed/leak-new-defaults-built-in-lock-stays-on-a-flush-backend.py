"""While a client inserts,
a migration gives a column the default pg_try_advisory_lock(7). A flush under the old plan runs it, fails its check and rolls back, but its backend keeps the lock
and stays in the pool. The client's rows then store false, and nobody can take that lock. Directly the client holds it. Few schemas do this.
Control: the table already has a harmless trigger, so the backend is closed.
"""

import threading

from rig import CONTROL, main, same, until

INSERT = "INSERT INTO entries (account) VALUES (7)"
TRIGGER = "CREATE TRIGGER {0} BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION {0}()"
HOLDERS = "SELECT application_name FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory' AND objid = 7 AND granted"


def case(site):
    pg = site.postgres(fsync="off")
    pg.sql(
        "CREATE FUNCTION harmless() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
    )

    def outcome(endpoint):
        pg.sql("DROP TABLE IF EXISTS entries", "CREATE TABLE entries (account int)", *([TRIGGER.format("harmless")] if CONTROL else []))
        client, replies, last = endpoint.wire(application_name="client"), [], [10**9]

        def insert():
            while len(replies) < last[0] and (not replies or replies[-1].ok):
                replies.append(client.query(INSERT, timeout=4))

        thread = threading.Thread(target=insert)
        thread.start()
        assert until(lambda: len(replies) > 200)
        pg.sql("ALTER TABLE entries ADD claimed bool, ALTER claimed SET DEFAULT pg_try_advisory_lock(7)")
        last[0] = len(replies) + 20
        thread.join()
        result = replies[-1].gist, pg.sql(HOLDERS)
        client.close()
        return result

    direct = outcome(pg)
    for _ in range(4):  # one flush in every 10 ms checks its table first
        assert until(lambda: not pg.sql(HOLDERS))
        same(direct, outcome(site.proxy(pg)), "the last insert, and who holds the lock")


main(case)
