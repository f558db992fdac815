"""A client cancels its upsert while the commit waits for the synchronous standby. It gets 08007 and loses its session, with nothing broken.

It takes a write whose time may decide a conflict, such as the manual's `WHERE state.at < EXCLUDED.at`, that has first waited for a row's lock.
Drivers send such a cancel by themselves when a query's deadline passes, and a slow standby is what makes both the lock and the commit last.
Any other write, merged or blocked, is answered with its success once the standby has it.

Control: the time is sent as a parameter, so the blocked row runs in its session.
Found by a model testing the core's uncertain outcomes.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until

UPSERT = f"""INSERT INTO state (device, value, at) VALUES ($1, $2, {"$3" if CONTROL else "now()"})
  ON CONFLICT (device) DO UPDATE SET value = EXCLUDED.value, at = EXCLUDED.at WHERE state.at < EXCLUDED.at"""


def upsert(value, year):
    return Parse(UPSERT) + Bind(1, value, *([f"{year}-01-01"] if CONTROL else [])) + Execute() + SYNC


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz)")
    standby = server.backup(standby=True).start()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    assert until(lambda: server.sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
    client, holder = site.proxy(server).wire(), server.wire()
    for year in range(2001, 2004):
        assert client.send(upsert("old", year)).read().ok

    holder.must("BEGIN; SELECT FROM state FOR UPDATE")
    client.send(upsert("new", 2010))
    assert until(lambda: server.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND now() - query_start > '0.6s'"))
    standby.stop()
    holder.must("ROLLBACK")
    assert until(lambda: server.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
    client.cancel()
    assert until(lambda: server.value("SELECT value FROM state") == "new")  # the cancel has ended the server's wait
    standby.start()
    reply = client.read()
    expect(reply.ok, f"the row is stored, and its client got {reply}, and then {client.query('SELECT 1').end}")


main(case)
