"""A migration adds the first trigger to a table while a client inserts into it. The trigger takes a session advisory lock on the row's account.
A flush under the old plan runs that trigger, fails its check and rolls back, but its backend keeps the lock and stays in the pool.
The row is then run again on its client's own backend, and waits for that lock for as long as the flush backend lives. So does every later row of the account.
Directly the client takes its own lock, and all its inserts succeed.

Control: the table already has a harmless trigger.
"""

import threading

from rig import CONTROL, main, same, until

INSERT = "INSERT INTO entries (account) VALUES (7)"
TRIGGER = "CREATE TRIGGER {0} BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION {0}()"
HOLDERS = "SELECT application_name FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory' AND objid = 7 AND granted"


def case(site):
    pg = site.postgres(fsync="off")
    pg.sql(
        "CREATE FUNCTION claim() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_lock(NEW.account); RETURN NEW; END'",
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
        pg.sql(TRIGGER.format("claim"))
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
