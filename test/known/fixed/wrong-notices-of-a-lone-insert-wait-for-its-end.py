"""An INSERT in autocommit raises a notice, and then works or waits for long. Directly the notice comes at once; through a node only
when the insert has ended. So a long INSERT .. SELECT shows no progress, and a client that acts on the notice waits for ever.

PostgreSQL's own isolation test insert-conflict-specconflict fails for this.

Who meets it: plain use; mild.
Control: the insert is in a transaction.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE loaded (n int)",
        """CREATE FUNCTION step(n int) RETURNS int LANGUAGE plpgsql AS $$BEGIN
        RAISE NOTICE 'at step %', n; PERFORM pg_advisory_xact_lock(n); RETURN n; END$$""",
    )
    node = site.proxy(server)

    def notices_while_it_waits(endpoint):
        holder, client = server.wire(), endpoint.wire()
        holder.must("SELECT pg_advisory_lock(1)")
        if CONTROL:
            client.must("BEGIN")
        client.send(Query("INSERT INTO loaded SELECT step(n) FROM generate_series(1, 3) n"))
        assert until(lambda: server.sql("SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"))
        early = client.read("N", timeout=60)
        holder.close()
        assert client.read().ok
        client.must("COMMIT")
        return [notice["M"] for notice in early.notices]

    same(notices_while_it_waits(server), notices_while_it_waits(node), "notices while the insert waits")


main(case)
