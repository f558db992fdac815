"""A backend serves clients, then flushes merged rows, and then serves clients again. It still has what it has compiled, and the node has forgotten that.

So a role that may not run a domain's function passes its check. And a client's `plpgsql` setting has no effect on a function that
another client has called, or that a flush has run as a trigger.
Control: no row is merged.
Found by a model reading the code after a test had failed.
"""

from rig import CONTROL, main, same

SCHEMA = """CREATE ROLE guest; CREATE ROLE app LOGIN IN ROLE guest; CREATE TABLE log (n int); CREATE TABLE visits (id int, name text);
CREATE FUNCTION has_at(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 ~ '@'$$; CREATE DOMAIN mail text CHECK (has_at(VALUE));
REVOKE ALL ON FUNCTION has_at FROM PUBLIC; GRANT EXECUTE ON FUNCTION has_at TO app;
CREATE FUNCTION pick(name text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT name FROM (SELECT 1 AS name) t); END';
CREATE TABLE names (id int PRIMARY KEY, name text); INSERT INTO names VALUES (1, 'one');
CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SELECT name INTO STRICT NEW.name FROM names WHERE id = NEW.id; RETURN NEW; END';
CREATE TRIGGER fill BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION fill();
GRANT ALL ON ALL TABLES IN SCHEMA public TO app; GRANT SET ON PARAMETER plpgsql.variable_conflict TO app"""
END_ALL = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'"
LOG, CAST, PICK = "INSERT INTO log VALUES (1)", "SELECT 'a@b'::mail", "SELECT pick('variable')"

PLAYS = (  # the first client's statement and merged insert, and the second's setting and statement
    (CAST, LOG, "SET ROLE guest", CAST),
    (PICK, LOG, "SET plpgsql.variable_conflict = use_variable", PICK),
    ("SELECT 2", "INSERT INTO visits (id) VALUES (1)", "SET plpgsql.print_strict_params = on", "INSERT INTO visits SELECT max(2)"),
)


def case(site):
    server = site.postgres(fsync="off")
    server.sql(SCHEMA)

    def play(endpoint, earlier, insert, setting, later):
        first, second = endpoint.wire("app"), endpoint.wire("app")
        second.must(setting)
        for _ in range(3):
            first.query(earlier)
        if endpoint is not server and not CONTROL:
            endpoint.await_merge(lambda: first.must(insert))
        reply = second.query(later)
        if endpoint is not server:
            endpoint.process.kill()
        server.sql(END_ALL)
        return reply.gist, [error.get("D") for error in reply.errors]

    direct = [play(server, *how) for how in PLAYS]
    server.sql("ALTER ROLE app CONNECTION LIMIT 1")  # so that one backend does all
    same(direct, [play(site.proxy(server), *how) for how in PLAYS])


main(case)
