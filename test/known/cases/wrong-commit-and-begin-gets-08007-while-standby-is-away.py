"""A transaction has skipped a row, or has not waited at a low commit level, and its request goes on past the commit, as `COMMIT AND CHAIN` does; if the synchronous standby is away for twice `connect-timeout`, it gets 08007.

Control: a plain COMMIT, which goes on waiting.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int PRIMARY KEY)", "INSERT INTO history VALUES (1)")
    client = site.proxy(server, "--connect-timeout", "2s").wire()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    for sql in "BEGIN", "INSERT INTO history VALUES (1) ON CONFLICT DO NOTHING":
        client.must(sql)
    reply = client.query("COMMIT" if CONTROL else "COMMIT AND CHAIN", timeout=8)
    expect(reply.code != "08007", "the commit got 08007")


main(case)
