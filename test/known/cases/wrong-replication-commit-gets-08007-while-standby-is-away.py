"""On a `replication=database` connection, one query skips a row, commits and goes on; it gets 08007 if the synchronous standby is away for twice `connect-timeout`.

Control: the query ends with its COMMIT, and goes on waiting.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(wal_level="logical")
    server.sql("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    client = site.proxy(server, "--connect-timeout", "2s").wire(replication="database")
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    reply = client.query("BEGIN; INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING; COMMIT" + ("" if CONTROL else "; TABLE t"), timeout=10)
    expect(reply.code != "08007", "the commit got 08007")


main(case)
