"""An insert of no rows does not wait for a synchronous standby that is away.

Control: the statement is an UPDATE of no rows, and nobody commits.
"""

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE history (n int)")
    node = site.proxy(server)
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    sql = "UPDATE history SET n = 1" if CONTROL else "INSERT INTO history SELECT 1 WHERE false"
    same(*(endpoint.wire().query(sql, timeout=5).end for endpoint in (server, node)))


main(case)
