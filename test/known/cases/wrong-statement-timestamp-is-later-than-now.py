"""In a query of one `SELECT`, `statement_timestamp()` is later than `now()` on a `replication=database` connection if a synchronous standby is named, or if it runs SQL from a table while that standby is away. Directly they are equal.

Control: an ordinary connection, and no standby.
"""

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres(wal_level="logical", autovacuum="off")
    server.sql(
        "CREATE TABLE orders AS SELECT 'SELECT 1' AS command",
        "CREATE FUNCTION obey() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT command FROM orders); END$$",
    )
    if not CONTROL:
        server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
        until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    node = site.proxy(server)
    logins = [{}] if CONTROL else [{}, {"replication": "database"}]
    same(*([end.value("SELECT now() = statement_timestamp(), obey()", **login) for login in logins] for end in (server, node)))


main(case)
