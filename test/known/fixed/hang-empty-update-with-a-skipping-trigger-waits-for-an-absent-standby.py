"""While the synchronous standby is away, an UPDATE that finds no row is answered, though its table has a trigger with a `DO NOTHING`.

Control: the trigger's insert has no DO NOTHING.
"""

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres(autovacuum="off")
    insert = "INSERT INTO seen VALUES (1)" + ("" if CONTROL else " ON CONFLICT DO NOTHING")
    server.sql(
        "CREATE TABLE job (n int); CREATE TABLE seen (n int PRIMARY KEY)",
        f"CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {insert}; RETURN NULL; END'",
        "CREATE TRIGGER see AFTER UPDATE ON job FOR EACH ROW EXECUTE FUNCTION see()",
        "ALTER SYSTEM SET synchronous_standby_names = 'away'",
        "SELECT pg_reload_conf()",
    )
    assert until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    same(*(endpoint.wire().execute("UPDATE job SET n = 1", timeout=5).end for endpoint in (server, site.proxy(server))))


main(case)
