"""An unrelated table is analyzed while a call waits for a lock. The call then did all its work a second time, under a new statement_timeout.

Control: no ANALYZE.
Found by a model testing merged reads and shared plans.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE unrelated (n int); CREATE TABLE totals (n int); CREATE SEQUENCE runs",
        "CREATE FUNCTION job() RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('runs'); INSERT INTO totals VALUES (1); END$$",
    )
    node, admin, calls = site.proxy(server), server.wire(), 0
    job = Parse("SELECT job() FROM generate_series(1, 1)"), Bind(), Execute(), SYNC
    one, other = node.wire(), node.wire()
    for _ in range(3):
        for client in (one, other) * 4:
            expect(client.send(*job).read().ok, "a call failed")
        admin.must("BEGIN; LOCK totals")
        one.send(*job)
        assert until(lambda: server.value("SELECT count(*) FROM pg_locks WHERE NOT granted") != "0", 60)
        admin.must("COMMIT" if CONTROL else "INSERT INTO unrelated VALUES (1); ANALYZE unrelated; COMMIT")
        expect(one.read().ok, "the call failed")
        calls, runs = calls + 9, int(server.value("SELECT last_value FROM runs"))
        expect(runs == calls, f"{calls} calls ran {runs} times")


main(case)
