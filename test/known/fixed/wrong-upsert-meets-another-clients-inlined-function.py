"""A namesake changes what an index's function means. A client that would plan its next run must not meet the old meaning in another's generic plan."""

from rig import SYNC, Bind, Execute, Parse, main, same

TABLE = """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
CREATE FUNCTION norm(a varchar) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(a)'; CREATE TABLE t (a varchar, n int)"""
NAMESAKE = "CREATE FUNCTION lower(a varchar) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT a::text'"
ON_EXPRESSION, ON_PREDICATE = "CREATE UNIQUE INDEX ON t (norm(a))", "CREATE UNIQUE INDEX ON t (n) WHERE norm(a) = 'x'"
INSERT = "INSERT INTO t SELECT $1::varchar, 1 ON CONFLICT "
PLAYS = {
    "expression": (ON_EXPRESSION, INSERT + "(norm(a)) DO UPDATE SET n = 1 RETURNING a"),
    "predicate": (ON_PREDICATE, INSERT + "(n) WHERE norm(a) = 'x' DO UPDATE SET n = 1 RETURNING a"),
    "no target": (ON_EXPRESSION, INSERT + "DO NOTHING RETURNING a"),
    "no target, predicate": (ON_PREDICATE, INSERT + "DO NOTHING RETURNING a"),
    "check": ("ALTER TABLE t ADD CHECK (norm(a) = 'x')", INSERT + "DO NOTHING RETURNING a"),
    "excluded child": (
        "CREATE TABLE c (CHECK (norm(a) <> 'X' OR n = 2)) INHERITS (t); INSERT INTO c VALUES ('X', 1)",
        "SELECT a FROM t WHERE pg_catalog.lower(a) = 'x' AND a::text = 'X' AND n = 1 AND $1::text IS NOT NULL",
    ),
    "partition key": (
        (
            "DROP TABLE t; CREATE TABLE t (a varchar, n int) PARTITION BY LIST (norm(a));"
            "CREATE TABLE x PARTITION OF t FOR VALUES IN ('x'); CREATE TABLE rest PARTITION OF t DEFAULT"
        ),
        INSERT + "DO NOTHING RETURNING tableoid::regclass",
    ),
}


def together(clients, value):
    """Runs the statement on as many backends as there are clients."""
    answers = []
    for client in clients:
        client.must("BEGIN; SELECT")
    for client in clients:
        answers.append(client.send(Bind(value, statement="s"), Execute(), SYNC).read().gist)
        client.must("COMMIT")
        client.must(";")
    return answers


def play(server, endpoint, definition, statement):
    endpoint.sql(TABLE, definition)
    clients = [endpoint.wire() for _ in range(4)]
    for each in clients:
        each.send(Parse(statement, "s"), SYNC).read()
        together([each], "x")
    for _ in range(12):
        together(clients[1:], "x")
    server.sql(NAMESAKE)
    answer = together(clients[:1], "X")
    for each in clients:
        each.close()
    return answer, server.sql("SELECT DISTINCT a FROM t ORDER BY a")


def case(site):
    server = site.postgres(autovacuum="off", fsync="off")
    node = site.proxy(server)
    answers = {name: [play(server, endpoint, *texts) for endpoint in (server, node)] for name, texts in PLAYS.items()}
    same({}, {name: pair for name, pair in answers.items() if pair[0] != pair[1]}, "plays that differ")


main(case)
