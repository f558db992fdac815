"""A REPEATABLE READ transaction locks a table before its first query, and yet misses a row that was committed before the lock.

It takes a transaction that follows another on the same backend, by COMMIT AND CHAIN. The first has fired a trigger, and the second begins
with SET LOCAL. A check that relies on the lock then passes on old rows.

Who meets it: contrived.
Control: the table has no trigger.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE bookings (seat int)",
        "CREATE TABLE jobs (changed timestamptz)",
        "INSERT INTO jobs VALUES (NULL)",
        "CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.changed = now(); RETURN NEW; END'",
    )
    if not CONTROL:
        server.sql("CREATE TRIGGER stamp BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION stamp()")

    def bookings_seen(endpoint):
        client, rival = endpoint.wire(), server.wire()
        rival.must("DELETE FROM bookings")
        rival.must("BEGIN; INSERT INTO bookings VALUES (1)")
        for statement in ("BEGIN ISOLATION LEVEL REPEATABLE READ", "UPDATE jobs SET changed = NULL", "COMMIT AND CHAIN", "SET LOCAL work_mem = '8MB'"):
            client.must(statement)
        client.send(Query("LOCK bookings"))
        until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted"))
        rival.must("COMMIT")
        client.read()
        seen = client.must("SELECT count(*) FROM bookings")
        client.must("COMMIT")
        return seen

    same(bookings_seen(server), bookings_seen(site.proxy(server)), "rows seen under the lock")


main(case)
