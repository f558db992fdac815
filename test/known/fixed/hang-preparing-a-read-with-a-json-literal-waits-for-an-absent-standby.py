"""While the synchronous standby is away, a SELECT with a JSON or array literal hangs at its Parse, if the client has synchronous_commit = off.

Directly it is answered, as is the same read without the literal through the node. New: the released program is right.

Who meets it: an absent standby, and a driver that prepares with a Sync of its own, as pgx and PQprepare do. Any literal with a bracket will do.
Control: the statement has no such literal.
"""

import time

from rig import CONTROL, SYNC, Describe, Parse, Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (tags jsonb)")
    clients = [server.wire(), site.proxy(server).wire()]
    for client in clients:
        client.must("SET synchronous_commit = off")
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    time.sleep(3)  # for the node to notice
    writer = server.wire().send(Query("INSERT INTO t VALUES (NULL)"))
    until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
    sql = "SELECT count(*) FROM t WHERE tags " + ("IS NOT NULL" if CONTROL else "<> '{}'")
    same(*(client.send(Parse(sql, "read"), Describe("S", "read"), SYNC).read(timeout=8).gist for client in clients))
    writer.close()


main(case)
