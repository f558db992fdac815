"""Each play reaches a function that makes a setting, by a way that is easy to miss. No other client may get that setting."""

from rig import main, same

SETUP = """
CREATE TABLE armed ();
CREATE FUNCTION hit() RETURNS int LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('work_mem', '77MB', false) FROM armed; RETURN 1; END$$;
CREATE DOMAIN checked AS int CHECK (hit() = 1);
CREATE TABLE t (a int);
"""
BODY = "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS $$DECLARE v {}; BEGIN {}; IF v IS NOT NULL THEN PERFORM hit(); END IF; END$$"
PLAYS = {
    "append to a NULL array": (BODY.format("text[]", "v := v || 'a'::text"), "SELECT f()"),
    "append to a NULL array of numbers": (BODY.format("int[]", "v := v || 1"), "SELECT f()"),
    "open a cursor": (BODY.format("refcursor", "OPEN v FOR SELECT 1"), "SELECT f()"),
    "check of a child's other parent": (
        "CREATE TABLE other (a int CHECK (hit() = 1)); CREATE TABLE child () INHERITS (t, other); INSERT INTO child VALUES (1)",
        "UPDATE t SET a = 1",
    ),
    "domain of a child's own column": (
        """CREATE TABLE child (b checked) INHERITS (t); INSERT INTO child VALUES (1, 1);
        CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.b := NEW.a; RETURN NEW; END$$;
        CREATE TRIGGER copy BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION copy()""",
        "UPDATE t SET a = 1",
    ),
}


def leaks(server, node, database, setup, statement):
    server.sql(f"CREATE DATABASE {database}")
    server.sql(SETUP + setup, database=database)
    a, b = node.wire(database=database), node.wire(database=database)
    for _ in range(10):  # until the backend reads no more definitions
        a.must(statement)
    server.sql("INSERT INTO armed DEFAULT VALUES", database=database)
    a.must(statement)
    return b.must("SHOW work_mem") == [("77MB",)]


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    same([], [name for n, (name, play) in enumerate(PLAYS.items()) if leaks(server, node, f"d{n}", *play)], "leaks")


main(case)
