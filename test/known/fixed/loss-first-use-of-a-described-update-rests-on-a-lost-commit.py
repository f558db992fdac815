"""A client prepares as asyncpg does: Parse, Describe, Flush, and then Bind, Execute, Sync. Its statement is the manual's own kind,
UPDATE tasks SET state = 'cancelled' WHERE id = $1 AND state = 'ready', with an enum for state. Another session has just cancelled that task,
by a commit that the synchronous standby lacks. The client gets UPDATE 0 at once. After the failover the task is ready again.
That happens at each connection's first use of the statement. Its later uses merge, and wait until the other commit is durable.

Real asyncpg shows it, and so does any such update or delete whose Sync comes over 100 ms late.

Breaks P119, and sessions.md: a barrier follows "an UPDATE or DELETE that finds none and merges, or would at another time".
Cause: merge/describe.go Describe gives no description for a form with literalsParsed (nor in some passing cases), so the Parse gets a backend.
session/prepare.go awaitBind gives that up only for an INSERT. The update is then never offered to the engine, so
session/commit.go noteAdmitted leaves mergeable false, and its count of 0 gets no barrier.

Control: the client prepares with a Sync in place of the Flush, so the same update merges.
 Seen on PostgreSQL 15, 18 and 19.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Describe, Execute, Parse, expect, main, until

CANCEL = "UPDATE tasks SET state = 'cancelled' WHERE id = $1 AND state = 'ready'"


def case(site):
    pg = site.postgres()
    pg.sql("CREATE TYPE state AS ENUM ('ready', 'cancelled')", "CREATE TABLE tasks (id int PRIMARY KEY, state state)", "INSERT INTO tasks VALUES (1, 'ready')")
    standby = pg.backup(standby=True).start()
    pg.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    assert until(lambda: pg.sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(pg)
    other, client = node.wire(), node.wire()
    assert until(lambda: other.execute(CANCEL, 2).ok and 'pgcarpool_inserts_total{outcome="merged"} 0' not in node.get("/metrics")[1])

    standby.stop()
    pg.sql("SET synchronous_commit = local", CANCEL.replace("$1", "1"))
    client.send(Parse(CANCEL, "s"), Describe("S", "s"), SYNC if CONTROL else FLUSH).read("Z" if CONTROL else "n")
    reply = client.send(Bind(1, statement="s"), Execute(), SYNC).read(timeout=3)
    pg.stop("immediate")
    standby.start().promote()
    state = standby.value("SELECT state FROM tasks")
    expect(not (reply.ok and state == "ready"), f"the client got {reply.tags}, and after the failover the task is {state}")


main(case)
