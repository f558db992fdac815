"""A backup that is started by a function name from a table reaches no other client."""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE steps AS SELECT 'pg_backup_start' AS step",
        "CREATE FUNCTION run(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT %I(%L, true)', coalesce(name, (TABLE steps)), 'nightly'); END$$",
    )
    codes = []
    for end in server, site.proxy(server):
        script, others = end.wire(), [end.wire() for _ in range(5)]
        script.must("SELECT run('pg_backup_start')" if CONTROL else "SELECT run(NULL)")
        codes.append([other.query("BEGIN; SELECT pg_backup_start('other', true)").code for other in others])
    same(*codes)


main(case)
