"""However a client has come by remote_apply, neither a skipped row nor a commit whose wait is cancelled unheard succeeds before the standby shows the row.

Code that lowers the level does not wait for that. Nor does a skip in the transaction where unreadable code sets it, which is as directly.
"""

from select import select

from rig import SYNC, Bind, Execute, Parse, Query, expect, main, same, until

SETUP = """
CREATE TABLE t (k int PRIMARY KEY);
CREATE TABLE texts AS SELECT 'remote_apply' AS level, 'SET synchronous_commit = remote_apply' AS sql;
CREATE FUNCTION tighten() RETURNS void LANGUAGE plpgsql AS $$BEGIN SET LOCAL synchronous_commit = remote_apply; END$$;
CREATE FUNCTION relax() RETURNS void LANGUAGE plpgsql AS $$BEGIN SET LOCAL synchronous_commit = off; END$$;
CREATE FUNCTION run() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT sql FROM texts); END$$"""
WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
SKIP = "INSERT INTO t VALUES (0), (0) LIMIT ALL ON CONFLICT DO NOTHING"
BEGIN = [Query("BEGIN")]


def answered(client):
    return select([client.socket], [], [], 0)[0]


def bound(level):
    return [Parse("SELECT set_config('synchronous_commit', $1, true)"), Bind(level), Execute(), SYNC]


# Each leaves a transaction open.
STRICT = {
    "a function": [BEGIN, [Query("SELECT tighten()")]],
    "a parameter": [BEGIN, bound("Remote_Apply")],
    "a column": [BEGIN, [Query("SELECT set_config('synchronous_commit', level, true) FROM texts")]],
    "earlier dynamic SQL": [[Query("SELECT run()")], BEGIN],
}
UNSEEN = [BEGIN, [Query("SELECT run()")]]
LAX = {"a function": [BEGIN, [Query("SELECT relax()")]], "a parameter": [BEGIN, bound("off")]}


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql(SETUP, "INSERT INTO t VALUES (0)")
    standby = primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    assert until(lambda: primary.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(primary)

    def waits_for_replay(requests, insert, endpoint=node):
        client = endpoint.wire(**({} if insert == SKIP else {"client_min_messages": "error"}))
        for request in [*requests, [Query(insert)]]:
            client.send(*request)
            assert client.read().ok
        standby.sql("SELECT pg_wal_replay_pause()")
        assert until(lambda: standby.sql("SELECT WHERE pg_get_wal_replay_pause_state() = 'paused'"))
        client.send(Query("COMMIT"))
        if insert != SKIP:
            assert until(lambda: primary.sql(f"SELECT pg_cancel_backend(pid) {WAITING} AND query = 'COMMIT'"))
        assert until(lambda: answered(client) or primary.sql(f"SELECT {WAITING} AND query LIKE '%= remote_apply'"))
        waited = not answered(client)
        standby.sql("SELECT pg_wal_replay_resume()")
        assert client.read().ok
        client.close()
        return waited

    early = [f"a skip after {way}" for way, requests in STRICT.items() if not waits_for_replay(requests, SKIP)]
    for key, (way, requests) in enumerate({**STRICT, "dynamic SQL": UNSEEN}.items(), 1):
        if not waits_for_replay(requests, f"INSERT INTO t VALUES ({key})"):
            early.append(f"a cancel after {way}")
    expect(not early, f"success ahead of the standby's replay: {early}")
    late = [way for way, requests in LAX.items() if waits_for_replay(requests, SKIP)]
    expect(not late, f"a low level waits for the standby's replay: {late}")
    same(waits_for_replay(UNSEEN, SKIP, primary), waits_for_replay(UNSEEN, SKIP))


main(case)
