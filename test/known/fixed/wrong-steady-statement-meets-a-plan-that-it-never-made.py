"""Others have run a function with no branch. A client whose own session would have no plan must find a new namesake."""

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
CREATE TRIGGER fire BEFORE INSERT ON old.u FOR EACH ROW EXECUTE FUNCTION old.fire()"""
CALL, INSERT = "SELECT f(1)", "INSERT INTO u (k) SELECT generate_series(1, {}) RETURNING a"

# What the client has done, what happens then, and the statement that another client has run since.
PLAYS = [
    ([], None, CALL),
    (["SELECT f(0)"], None, CALL),
    (["SELECT g(nullif(1, 1))"], None, "SELECT g(nullif(1, 2))"),
    ([INSERT.format(0)], None, INSERT.format(1)),
    ([CALL], "ANALYZE old.t", CALL),
    ([CALL], "CREATE SCHEMA unrelated; DROP SCHEMA unrelated", CALL),
    ([CALL, "DISCARD PLANS"], None, CALL),
    ([CALL, "BEGIN", "SET LOCAL search_path = old", CALL, "COMMIT"], None, CALL),
]


def everywhere(crowd, sql):
    """Runs a statement on as many backends as the crowd has clients."""
    for step in "BEGIN", sql, "ROLLBACK", ";":
        for client in crowd:
            client.must(step)


def play(server, endpoint, earlier, between, statement):
    server.sql(SETUP)
    client, *crowd = (endpoint.wire() for _ in range(4))
    for _ in range(4):
        everywhere(crowd, statement)
        for sql in *earlier, "SELECT other()", ";":
            client.query(sql)
    if between:
        server.sql(between)
    everywhere(crowd, "DISCARD PLANS")
    for _ in range(4):
        everywhere(crowd, statement)
    server.sql("CREATE TABLE new.t AS SELECT 'new' AS a")
    answer = client.must(statement)
    for each in client, *crowd:
        each.close()
    return answer


def case(site):
    server = site.postgres()
    server.sql("ALTER DATABASE postgres SET search_path = new, old")
    node = site.proxy(server)
    for steps in PLAYS:
        same(play(server, server, *steps), play(server, node, *steps), str(steps))


main(case)
