"""psycopg 3.2 cancels an executemany in autocommit that still waits for a backend. The node ends the session, and the driver reports only a closed connection.

Directly it gets 57014 and goes on. The driver has sent nothing behind its request but a Flush, right behind the Sync.
These are that driver's messages; with 3.2.10 itself, 2 rows and 3,000 did the same. With 3.1.7 the session went on.

Who meets it: plain use, by a cancel while the pool is full or paused.
Control: no Flush follows the Sync.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Describe, Execute, Parse, Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE event (n int)")
    node, holder = site.proxy(server), server.wire()

    def outcome(client, waits):
        rows = [message for n in range(30) for message in (Bind(n, statement="_pg3_0"), Describe(), Execute())]
        client.send(Parse("INSERT INTO event VALUES ($1)", "_pg3_0"), *rows, SYNC, b"" if CONTROL else FLUSH)
        if not until(waits):
            raise RuntimeError("the request does not wait")
        client.cancel()
        reply = client.read()
        return [(error["S"], error["C"]) for error in reply.errors], reply.end, client.query("SELECT 1").gist

    holder.must("BEGIN; LOCK event")
    direct = outcome(server.wire(), lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'relation'"))
    holder.send(Query("ROLLBACK")).read()
    client = node.wire()
    node.console("PAUSE")
    same(
        direct,
        outcome(client, lambda: any("waiting" in row for row in node.console("SHOW CLIENTS"))),
        "the cancelled request's errors and end, and the next answer",
    )


main(case)
