"""A role that may call neither `pg_logical_emit_message` nor `lo_create` stores a row by dynamic SQL.

Control: the function's INSERT is not dynamic.
"""

from rig import CONTROL, main, same, until

BODY = "INSERT INTO history VALUES (1)" if CONTROL else "EXECUTE format('INSERT INTO %I VALUES (1)', name)"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN; CREATE TABLE history (n int); GRANT ALL ON history TO app",
        f"CREATE FUNCTION store(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN {BODY}; END$$",
        f"REVOKE EXECUTE ON FUNCTION lo_create, pg_logical_emit_message(bool, text, text{', bool' if site.version > 16 else ''}) FROM PUBLIC",
    )
    server.backup(standby=True).start()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    assert until(lambda: server.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    same(*(target.wire(user="app").execute("SELECT store($1)", "history").gist for target in (server, site.proxy(server))))


main(case)
