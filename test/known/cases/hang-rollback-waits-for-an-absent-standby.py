"""While the synchronous standby is away, the `ROLLBACK` of a transaction that ran a `DO` block and a skipped insert waits for it, although nothing was committed.

Control: there is no DO block.
"""

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int PRIMARY KEY)", "INSERT INTO history VALUES (0)")
    node = site.proxy(server)
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    until(lambda: server.value("SHOW synchronous_standby_names") == "away")

    def play(endpoint):
        client = endpoint.wire()
        for sql in "BEGIN", "SELECT 1" if CONTROL else "DO $$BEGIN NULL; END$$", "INSERT INTO history VALUES (0) ON CONFLICT DO NOTHING":
            client.must(sql)
        return client.query("ROLLBACK", timeout=5).end

    same(play(server), play(node))


main(case)
