"""A client has called a function, but not reached its query, when a name in that gets a new meaning. It must find the new object."""

from rig import Bind, Execute, Parse, main, message, same

FUNCTION = "CREATE FUNCTION {} RETURNS text LANGUAGE sql AS $$SELECT '{}'$$"
CONFIG = "CREATE TEXT SEARCH CONFIGURATION {}.c (COPY = {})"
OPERATOR = "CREATE OPERATOR {}.### (LEFTARG = int, RIGHTARG = int, FUNCTION = {})"
TABLE = "CREATE TABLE old.t AS SELECT 'old' AS a", "(SELECT a FROM t)", "CREATE TABLE new.t AS SELECT 'new' AS a"
# The old object, what names it, and what hides it.
OBJECTS = [
    (TABLE[0] + "; CREATE TABLE new.u AS SELECT 'new' AS a", TABLE[1], "ALTER TABLE new.u RENAME TO t"),
    (FUNCTION.format("old.g(numeric)", "old"), "old.g(1)", FUNCTION.format("old.g(int)", "new")),
    (OPERATOR.format("old", "int4pl"), "2 ### 3", OPERATOR.format("new", "int4mul")),
    ("CREATE DOMAIN old.d AS numeric(3, 1)", "CAST(1.26 AS d)", "CREATE DOMAIN new.d AS numeric(3, 2)"),
    (CONFIG.format("old", "simple"), "to_tsvector('c', 'cats')", CONFIG.format("new", "english")),
    ('CREATE COLLATION old.c FROM "C"', "pg_collation_for('a' COLLATE c)", 'CREATE COLLATION new.c FROM "C"'),
    (
        "CREATE TABLE old.m (n numeric(3, 1));CREATE FUNCTION old.g() RETURNS text LANGUAGE plpgsql AS 'DECLARE n old.m.n%TYPE := 1.26; BEGIN RETURN n; END'",
        "g()",
        "ALTER TABLE old.m ALTER n TYPE numeric(3, 2)",
    ),
]
SETUP = """
DROP SCHEMA IF EXISTS old, new CASCADE; CREATE SCHEMA old; CREATE SCHEMA new; {};
CREATE FUNCTION old.f(reads bool) RETURNS text LANGUAGE plpgsql AS $$BEGIN IF reads THEN RETURN {}; END IF; RETURN ''; END$$;
CREATE TABLE old.asked (reads bool); CREATE TABLE old.found (a text);
CREATE FUNCTION old.fire() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN DELETE FROM old.found; INSERT INTO old.found SELECT f(NEW.reads); RETURN NULL; END$$;
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON old.asked INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION old.fire()"""

CALL, DDL = "SELECT f({})", None
FLUSHED = Parse("SELECT f(true)") + Bind() + message("H"), Execute() + message("S")
WAYS = [
    (DDL, CALL),
    ("BEGIN", "SELECT 1 FROM pg_am", DDL, CALL, "COMMIT"),
    ("BEGIN", "SELECT f(false)", DDL, CALL, "COMMIT"),
    ("BEGIN", "DECLARE c CURSOR FOR " + CALL, DDL, "FETCH c", "COMMIT"),
    ("BEGIN", "INSERT INTO asked VALUES ({})", DDL, "COMMIT", "TABLE found"),
    (FLUSHED[0], DDL, FLUSHED[1]),
]
SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT f(false)", DDL, CALL, "COMMIT"


def run(client, way, reads, change=lambda: None):
    for step in way:
        if step is DDL:
            change()
        elif step not in FLUSHED:
            yield client.must(step.format(reads))
        elif reads:
            client.send(step)
            yield client.read("2" if step is FLUSHED[0] else "Z").gist


def play(server, endpoint, objects, way):
    old, use, new = objects
    server.sql(SETUP.format(old, use))
    a, b = endpoint.wire(), endpoint.wire()
    for _ in range(6):
        b.must(CALL.format(False))
        list(run(b, way, False))
        list(run(a, way, True))
    answers = list(run(b, way, True, lambda: server.sql(new)))
    a.close(), b.close()
    return answers


def case(site):
    server = site.postgres()
    server.sql("ALTER DATABASE postgres SET search_path = new, old")
    node = site.proxy(server)
    for objects, way in [(TABLE, way) for way in WAYS] + [(objects, WAYS[0]) for objects in OBJECTS] + [(OBJECTS[0], SNAPSHOT)]:
        same(play(server, server, objects, way), play(server, node, objects, way), f"{objects[1]} in {way}")


main(case)
