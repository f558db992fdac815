"""A query that inserts, commits and goes on to a long result succeeds, though the primary is made read-only meanwhile.

Control: the primary stays writable.
"""

from rig import CONTROL, HOST, Query, expect, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    standby = server.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{server.port},{HOST}:{standby.port}/postgres?sslmode=disable")
    gate, direct, proxied = server.wire(), server.wire(), node.wire()
    gate.must("BEGIN; LOCK history")
    for client in direct, proxied:
        client.send(Query("BEGIN; INSERT INTO history VALUES (1); COMMIT; SELECT generate_series(1, 100000)"))
    assert until(lambda: server.value("SELECT count(*) FROM pg_locks WHERE NOT granted") == "2")
    if not CONTROL:
        server.sql("ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
        assert until(lambda: not node.ready())
    gate.must("COMMIT")
    replies = direct.read().code, proxied.read().code
    expect(server.value("SELECT count(*) FROM history") == "2", "a row is missing")
    same(*replies)


main(case)
