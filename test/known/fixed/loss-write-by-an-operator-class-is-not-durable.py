"""With synchronous_commit off, a SELECT that writes through an operator class waits for the standby.

Control: it is sent in the extended protocol, and waits for the standby.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("""CREATE TABLE audit (n int);
        CREATE FUNCTION compare(a point, b point) RETURNS int LANGUAGE sql AS 'INSERT INTO audit VALUES (1) RETURNING 0';
        CREATE OPERATOR CLASS by_x DEFAULT FOR TYPE point USING btree AS OPERATOR 1 <<, OPERATOR 3 ~=, FUNCTION 1 compare(point, point);
        CREATE TABLE places AS SELECT point(n, n) p FROM generate_series(1, 2) n""")
    standby = server.backup(standby=True).start()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    assert until(lambda: server.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    client = site.proxy(server).wire(synchronous_commit="off")
    standby.stop()
    told = (client.execute if CONTROL else client.query)("SELECT p FROM places ORDER BY p", timeout=3).ok
    server.stop("immediate")
    standby.start().promote()
    expect(not told or standby.sql("TABLE audit"), "the query succeeded, and after the failover its row is gone")


main(case)
