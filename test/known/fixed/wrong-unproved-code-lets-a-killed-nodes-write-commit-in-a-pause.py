"""SQL from a table turns client_connection_check_interval off. The client's insert waits for a lock, and its node is killed.
The next node is paused, and the insert then commits.

Each round has a proxy's role that sees what other roles do, or one that does not. In the second the same statement turns the check off and writes.
PAUSE may fail, if it names the server's process, and must succeed once that has ended.

Control: that SQL sets something else.
"""

from rig import CONTROL, Query, expect, main, until

SETTING = "deadlock_timeout = 500" if CONTROL else "client_connection_check_interval = 0"
UNWATCH = "EXECUTE (SELECT step FROM steps); PERFORM pg_sleep(1.5)"  # so that the last check has run out
ROUNDS = {
    "postgres": [f"DO $$BEGIN {UNWATCH}; END$$", "INSERT INTO t VALUES (1)"],
    "proxy": [f"DO $$BEGIN {UNWATCH}; INSERT INTO t VALUES (1); END$$"],
}


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE proxy LOGIN", "CREATE TABLE t (v int)", f"CREATE TABLE steps AS SELECT 'SET {SETTING}' AS step")
    for role, statements in ROUNDS.items():
        node, holder = site.proxy(server.url(role), "--pause-timeout", "1s"), server.wire()
        client = node.wire()
        for statement in statements[:-1]:
            client.must(statement)
        holder.must("TRUNCATE t; COMMIT; BEGIN; LOCK t IN SHARE MODE")
        client.send(Query(statements[-1]))
        [[orphan]] = until(lambda: server.sql("SELECT pid FROM pg_locks WHERE NOT granted"), 60)
        node.process.kill(), node.process.wait()
        console = node.start().wire(role, "pgcarpool")
        paused = console.query("PAUSE", timeout=60)
        holder.must("COMMIT")
        server.sql("BEGIN; LOCK t; COMMIT")  # behind the insert, if that still runs
        expect(not paused.ok or not server.sql("TABLE t"), f"as {role}, a row was stored after PAUSE had returned")
        expect(paused.ok or paused.code == "55000" and orphan in paused.errors[0]["H"], f"as {role}, PAUSE gave {paused}")
        assert until(lambda pid=orphan: not server.sql(f"SELECT FROM pg_stat_activity WHERE pid = {pid}"), 60)
        again = until(lambda console=console: console.query("PAUSE", timeout=60).ok, 60)
        expect(again, f"as {role}, PAUSE still fails after the statement has ended")


main(case)
