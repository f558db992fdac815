"""Commits wait for two standbys (ANY 2, or FIRST 2), and one is away. A SELECT that only reads, by dynamic SQL, then waits until that is back.

With one named standby the same SELECT is answered. Here the node never notices, although its role is a superuser: each time
that no barrier is waiting, the next such read hangs, and its cancel does not end the wait.

Who meets it: an ordinary fault, in a cluster with more than one synchronous standby.
Control: synchronous_standby_names has only the standby that is away.
"""

from rig import CONTROL, expect, main, until

NAMES = "ANY 1 (west)" if CONTROL else "ANY 2 (east, west)"
READ = "SELECT report('total')"


def case(site):
    primary = site.postgres(autovacuum="off", log_statement="all")
    primary.sql(
        "CREATE TABLE reports (name text PRIMARY KEY, query text)",
        "INSERT INTO reports VALUES ('total', 'SELECT count(*) FROM reports')",
        """CREATE FUNCTION report(wanted text) RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE n bigint; BEGIN EXECUTE (SELECT query FROM reports WHERE name = wanted) INTO n; RETURN n; END $$""",
    )
    standbys = {}
    for name in ("east", "west"):
        standbys[name] = primary.backup(standby=True)
        standbys[name].configure(cluster_name=name)
        standbys[name].start()

    def streaming(count):
        assert until(lambda: primary.value("SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'") == str(count), 30)

    streaming(2)
    primary.sql(f"ALTER SYSTEM SET synchronous_standby_names = '{NAMES}'", "SELECT pg_reload_conf()")
    node = site.proxy(primary)
    reader = node.wire()
    assert reader.must(READ) == [("1",)]

    standbys["west"].stop()
    streaming(1)
    before = primary.log().count("sync_priority")  # each health check looks at the standbys
    assert until(lambda: primary.log().count("sync_priority") > before + 4, 60), "the node made no health checks"
    assert primary.sql(READ) == [("1",)]
    reply = reader.query(READ, timeout=15)
    expect(reply.rows == [("1",)] and reply.ok, f"a read that is answered directly had no answer for 15 s: {reply}")


main(case)
