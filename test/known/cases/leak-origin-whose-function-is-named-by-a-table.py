"""A function takes the name `pg_replication_origin_session_setup` from a table, and splices it into a `SELECT`; other clients' rows then carry that origin.

Control: it takes the name from its argument.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(wal_level="logical")
    server.sql(
        "CREATE TABLE t (who text)",
        "SELECT pg_replication_origin_create('loader')",
        "CREATE TABLE steps AS SELECT 'pg_replication_origin_session_setup' AS step",
        "CREATE FUNCTION run(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT %I(%L)', coalesce(name, (TABLE steps)), 'loader'); END$$",
        "SELECT pg_create_logical_replication_slot('cdc', 'test_decoding')",
    )
    node = site.proxy(server)
    loader, other = node.wire(), node.wire()
    loader.must("SELECT run('pg_replication_origin_session_setup')" if CONTROL else "SELECT run(NULL)")
    loader.must("INSERT INTO t VALUES ('loader')")
    other.must("BEGIN"), other.must("INSERT INTO t VALUES ('other')"), other.must("COMMIT")

    changes = server.sql("SELECT data FROM pg_logical_slot_get_changes('cdc', NULL, NULL, 'only-local', '1')")  # as origin = none
    got = [data.split("'")[1] for (data,) in changes if "INSERT" in data]
    expect(got == ["other"], f"the consumer of local changes gets the rows {got}, where direct clients give ['other']")


main(case)
