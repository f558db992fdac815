"""A merged row draws the same value from two sequences. lastval() must give that value, and follow no other sequence than directly."""

import re

from rig import main, same, until

TABLES = "CREATE SEQUENCE other; CREATE TABLE log (id bigserial); CREATE TABLE t (number bigint, id bigserial, k int)"
SCHEMAS = {
    "audited": """CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log DEFAULT VALUES; RETURN NULL; END$$;
CREATE TRIGGER f AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()""",
    "numbered": """CREATE FUNCTION f() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN nextval('log_id_seq'); END$$;
ALTER TABLE t ALTER number SET DEFAULT f()""",
    "relayed": """CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
INSERT INTO log DEFAULT VALUES; PERFORM nextval('other'); RETURN NULL; END$$;
CREATE TRIGGER f AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()""",
    "named": """CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log DEFAULT VALUES; RETURN NULL; END$$;
CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('other'); RETURN NULL; END$$;
CREATE TRIGGER z AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f(); CREATE TRIGGER a AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION g()""",
}
SCRIPTS = [
    ["SELECT setval('{}', 1000)", "SELECT lastval()"],
    ["BEGIN", "SELECT setval('{}', 1000)", "SELECT lastval()"],
    ["SELECT setval('{}', 1000); SELECT lastval()"],
    ["BEGIN", "DROP SEQUENCE {} CASCADE", "SELECT lastval()"],
]


def merged(node):
    return sum(map(float, re.findall(r'^pgcarpool_inserts_total\{.*outcome="merged".*\} (\S+)', node.get("/metrics")[1], re.MULTILINE)))


def case(site):
    server = site.postgres(fsync="off")
    node = site.proxy(server, "--slow-flush", "1m")

    def play(endpoint, database, script):
        server.sql("SELECT setval('t_id_seq', 6), setval('log_id_seq', 6), setval('other', 6)", database=database)
        client = endpoint.wire(database=database)
        client.must("INSERT INTO t (k) VALUES (1)")
        reply = [client.query(sql) for sql in script][-1]
        client.query("ROLLBACK")
        client.close()
        return reply.code or reply.rows[-1][0]

    def play_merged(database, script):
        def attempt():
            before = merged(node)
            answer = play(node, database, script)
            return until(lambda: merged(node) > before, 1) and answer

        answer = until(attempt, 120)
        assert answer, node.console("SHOW SHAPES")
        return answer

    for database, schema in SCHEMAS.items():
        server.sql(f"CREATE DATABASE {database}")
        server.sql(TABLES, schema, database=database)
        for sequence in ("other", "log_id_seq", "t_id_seq"):
            for script in ([sql.format(sequence) for sql in script] for script in SCRIPTS):
                same(play(server, database, script), play_merged(database, script), f"{database}: {script}")


main(case)
