"""While the synchronous standby is away, a read by SQL from a table does not wait for it, though some other replication connection is open.

Control: there is no other one.
"""

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres(wal_level="logical", autovacuum="off")
    server.sql(
        "CREATE TABLE orders AS SELECT 'SELECT 1' AS command",
        "CREATE FUNCTION obey() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT command FROM orders); END$$",
        "ALTER SYSTEM SET synchronous_standby_names = 'away'",
        "SELECT pg_reload_conf()",
    )
    until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    if not CONTROL:
        site.defer(server.wire(replication="database").close)
    node = site.proxy(server)
    same(*(end.wire().query("SELECT obey()").end for end in (server, node)))


main(case)
