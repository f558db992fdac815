"""A role that may set a replication origin, but not ask for it, keeps one that dynamic SQL has set."""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(track_commit_timestamp="on")
    server.sql(
        "CREATE ROLE app LOGIN; CREATE TABLE history (n serial); CREATE TABLE steps AS SELECT 'pg_replication_origin_session_setup' AS step",
        "CREATE FUNCTION step(origin text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT %I(%L)', (TABLE steps), origin); END$$",
        "GRANT ALL ON history, history_n_seq, steps TO app; GRANT EXECUTE ON FUNCTION pg_replication_origin_session_setup TO app",
        "GRANT EXECUTE ON FUNCTION pg_replication_origin_session_is_setup TO app" if CONTROL else "SELECT",
        "SELECT pg_replication_origin_create('o1'), pg_replication_origin_create('o2')",
    )
    seen = []
    for n, end in enumerate((server, site.proxy(server)), 1):
        loader = end.wire(user="app")
        loader.must(f"SELECT step('o{n}')")
        row = loader.must("INSERT INTO history DEFAULT VALUES RETURNING n")[0][0]
        seen.append(server.value(f"SELECT (pg_xact_commit_timestamp_origin(xmin)).roident <> 0 FROM history WHERE n = {row}"))
    same(*seen, "whether the loader's row has an origin")


main(case)
