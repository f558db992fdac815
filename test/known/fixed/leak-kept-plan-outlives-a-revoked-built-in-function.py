"""A trigger's branch calls a built-in immutable function on a constant. One client takes the branch, EXECUTE on that function is revoked, and
another client takes the branch for the first time. Directly it gets 42501. Through a node its row is stored, by the first client's plan.
A renamed text search configuration, as in to_tsvector('mine', ..), is missed likewise.

Who meets it: contrived, and only for planLife, a second. It shows on 30c8bcd7 and f9b920d too.
Control: the first client does not take the branch.
"""

from rig import CONTROL, main, same

INSERT = "INSERT INTO t VALUES ($1) RETURNING v"


def outcome(server, endpoint, database):
    server.sql(f"CREATE DATABASE {database}")
    server.sql(
        "CREATE TABLE t (v int); GRANT ALL ON t TO app",
        "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.v = 1 THEN NEW.v := abs(-4); END IF; RETURN NEW; END'",
        "CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()",
        database=database,
    )
    first, second = endpoint.wire("app", database), endpoint.wire("app", database)
    for _ in range(3):
        assert second.execute(INSERT, 0).ok and first.execute(INSERT, 0 if CONTROL else 1).ok
    server.sql("REVOKE EXECUTE ON FUNCTION abs(int) FROM PUBLIC", database=database)
    return second.execute(INSERT, 1).gist


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE app LOGIN")
    same(outcome(server, server, "direct"), outcome(server, site.proxy(server), "proxied"))


main(case)
