"""A function with no branch shares its plans. A client whose own session would have none must find a new namesake."""

from rig import main, same

SETUP = """
DROP SCHEMA IF EXISTS old, new CASCADE; CREATE SCHEMA old; CREATE SCHEMA new;
CREATE TABLE old.t AS SELECT 'old' AS a; CREATE TABLE old.u AS SELECT 1 AS k, '' AS a;
CREATE FUNCTION old.f(n int) RETURNS text LANGUAGE plpgsql AS
$$DECLARE v text; BEGIN PERFORM 1 / n; SELECT a INTO v FROM t; RETURN v; END$$;
CREATE FUNCTION old.g(n int) RETURNS text STRICT LANGUAGE plpgsql AS
$$DECLARE v text; BEGIN SELECT a INTO v FROM t; RETURN v; END$$;
CREATE FUNCTION old.other() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE FUNCTION old.fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.a := (SELECT a FROM t); RETURN NEW; END';
CREATE TRIGGER fire BEFORE UPDATE ON old.u FOR EACH ROW EXECUTE FUNCTION old.fire()"""
CALL, UPDATE = "SELECT f(1)", "UPDATE u SET k = k WHERE k < {} RETURNING a"

# What the client has done, what happens then, and the statement that another client has run since.
PLAYS = [
    ([], None, CALL),
    (["SELECT f(0)"], None, CALL),
    (["SELECT g(nullif(1, 1))"], None, "SELECT g(nullif(1, 2))"),
    ([UPDATE.format(0)], None, UPDATE.format(9)),
    ([CALL], "ANALYZE old.t", CALL),
    ([CALL, "DISCARD PLANS"], None, CALL),
    ([CALL, "BEGIN", "SET LOCAL search_path = old", CALL, "COMMIT"], None, CALL),
]


def play(server, endpoint, earlier, between, statement):
    server.sql(SETUP)
    a, b = endpoint.wire(), endpoint.wire()
    for _ in range(6):
        a.must(statement)
        b.must("SELECT other()")
        for sql in earlier:
            b.query(sql)
    b.must("SELECT other()")
    if between:
        server.sql(between)
    a.must("SELECT other() FROM u")  # which is not steady, so that the plans are made anew
    for _ in range(6):
        a.must(statement)
    server.sql("CREATE TABLE new.t AS SELECT 'new' AS a")
    answer = b.must(statement)
    a.close(), b.close()
    return answer


def case(site):
    server = site.postgres()
    server.sql("ALTER DATABASE postgres SET search_path = new, old")
    node = site.proxy(server)
    for steps in PLAYS:
        same(play(server, server, *steps), play(server, node, *steps), str(steps))


main(case)
