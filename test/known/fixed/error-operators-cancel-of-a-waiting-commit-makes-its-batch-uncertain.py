"""An operator cancels a commit that waits for a slow synchronous standby. Its client, merged or not, is answered once the standby has the row.

Control: nobody cancels.
Found by a model checking a record of clients under faults.
"""

from select import select

from rig import CONTROL, Query, expect, main, until

WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


def answered(client):
    return select([client.socket], [], [], 0)[0]


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE ledger (entry text)")
    standby = primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    until(lambda: primary.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(primary)
    client = node.wire()
    node.await_merge(lambda: client.must("INSERT INTO ledger VALUES ('earlier')"))

    for insert in "INSERT INTO ledger VALUES ('paid')", "BEGIN; INSERT INTO ledger VALUES ('paid'); COMMIT":
        standby.stop("fast")
        client.send(Query(insert))
        assert until(lambda: primary.sql(f"SELECT {'pid' if CONTROL else 'pg_cancel_backend(pid)'} {WAITING}"), 60)
        assert CONTROL or until(lambda: answered(client) or primary.sql(f"SELECT {WAITING} AND query LIKE '%pg_logical_emit_message%'"), 60)
        early = answered(client)
        standby.start()
        reply = client.read()
        expect(reply.ok and not early, f"{insert} got {reply}, {'before' if early else 'after'} the standby was back")


main(case)
