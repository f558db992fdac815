"""With the synchronous standby away, an idle worker's poll, which changes nothing and can never merge, waits without end.

The client prepares as asyncpg does: Parse, Describe, Flush, then Bind, Execute, Sync. Its statement is a queue's
UPDATE .. WHERE id = (SELECT .. FOR UPDATE SKIP LOCKED) on an empty queue; a DELETE by a range does the same.
The node has already passed that very text through, so it knows that it never merges. Directly the answer is UPDATE 0 at once.

Control: the client prepares with a Sync in place of the Flush.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Describe, Execute, Parse, Query, main, same, until

POLL = "UPDATE jobs SET worker = $1 WHERE id = (SELECT id FROM jobs WHERE worker IS NULL LIMIT 1 FOR UPDATE SKIP LOCKED)"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE jobs (id int PRIMARY KEY, worker int)", "CREATE TABLE probe ()")
    node = site.proxy(server)
    clients = [server.wire(), node.wire()]
    assert clients[1].execute(POLL, 1).ok
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    assert until(lambda: server.wire().send(Query("INSERT INTO probe DEFAULT VALUES")).read(timeout=0.5).end == "silent")

    def poll(client):
        client.send(Parse(POLL, "s"), Describe("S", "s"), SYNC if CONTROL else FLUSH).read("Z" if CONTROL else "n")
        return client.send(Bind(1, statement="s"), Execute(), SYNC).read(timeout=30).gist

    same(*map(poll, clients), "a poll of an empty queue, within 30 s")


main(case)
