"""A trigger's branch assigns a numeric constant to an integer, and the plan folds that cast. One client takes the branch, EXECUTE on the cast's
built-in function is revoked, and another client takes the branch for the first time. Directly it gets 42501. Through a node its row was stored,
by the first client's plan, for up to a minute. The node must also cope with a server that counts no scans, and a role that may not read those counts.

Who meets it: contrived.
Control: the first client does not take the branch.
"""

from rig import CONTROL, main, same

INSERT = "INSERT INTO t VALUES ($1) RETURNING v"
SETUPS = [
    "SELECT",
    "ALTER DATABASE {} SET track_counts = off",
    "REVOKE EXECUTE ON FUNCTION pg_stat_get_xact_numscans FROM PUBLIC",
]


def outcome(server, endpoint, database, setup):
    server.sql(f"CREATE DATABASE {database}")
    server.sql(
        setup.format(database),
        "CREATE TABLE t (v int); GRANT ALL ON t TO app",
        "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.v = 1 THEN NEW.v := 4.2; END IF; RETURN NEW; END'",
        "CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()",
        database=database,
    )
    first, second = endpoint.wire("app", database), endpoint.wire("app", database)
    for _ in range(3):
        assert second.execute(INSERT, 0).ok and first.execute(INSERT, 0 if CONTROL else 1).ok
    server.sql("REVOKE EXECUTE ON FUNCTION int4(numeric) FROM PUBLIC", database=database)
    return second.execute(INSERT, 1).gist, second.execute(INSERT, 0).gist


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE app LOGIN")
    proxy = site.proxy(server)
    for i, setup in enumerate(SETUPS):
        same(outcome(server, server, f"direct{i}", setup), outcome(server, proxy, f"proxied{i}", setup))


main(case)
