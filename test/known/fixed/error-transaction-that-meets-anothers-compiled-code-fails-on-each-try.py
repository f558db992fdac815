"""A transaction changes its role, zone or PL/pgSQL setting, or makes a temporary table, behind its first statement.
Its next statement is refused, since the backend has compiled code for another client. While that one is at work, each further try is refused too.

Control: the other client runs no code.
Found by a model reading the code.
"""

from rig import CONTROL, main, same

SCHEMA = """CREATE ROLE guest; CREATE ROLE app LOGIN IN ROLE guest; GRANT SET ON PARAMETER plpgsql.variable_conflict TO app;
CREATE FUNCTION has_at(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 ~ '@'$$; CREATE DOMAIN mail text CHECK (has_at(VALUE));
CREATE FUNCTION recent(timestamptz) RETURNS bool STABLE LANGUAGE sql AS $$SELECT $1 >= '2020-01-01'$$; CREATE DOMAIN moment timestamptz CHECK (recent(VALUE));
CREATE TABLE mails (a mail); CREATE TABLE work (v float8); GRANT ALL ON mails, work TO PUBLIC;
REVOKE ALL ON FUNCTION has_at FROM PUBLIC; GRANT EXECUTE ON FUNCTION has_at TO app;
CREATE FUNCTION pass(n numeric) RETURNS text LANGUAGE plpgsql AS 'DECLARE x work.v%TYPE := n; BEGIN RETURN x; END';
CREATE FUNCTION pick(name text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT name FROM (SELECT 1 AS name) t); END'"""
VISIT, PASS, PICK = "SELECT '2021-01-01'::moment IS NULL", "SELECT pass(12345678901234567.89)", "SELECT pick('variable')"
WAYS = (  # the other client's statement, and this one's change and statement
    ("SELECT 'a@b'::mail", "SET LOCAL ROLE guest", "TABLE mails"),
    (VISIT, "SET LOCAL TimeZone = 'Asia/Tokyo'", VISIT),
    (PASS, "CREATE TEMP TABLE work (v numeric) ON COMMIT DROP", PASS),
    (PICK, "SET LOCAL plpgsql.variable_conflict = use_variable", PICK),
)


def case(site):
    server = site.postgres(fsync="off")
    server.sql(SCHEMA)

    def refusals(endpoint, earlier, change, later):
        other, client, codes = endpoint.wire("app"), endpoint.wire("app"), []
        for _ in range(4):
            for sql in ("SELECT 2" if CONTROL else earlier, ";") * 2:  # that is answered once the backend is free again
                other.query(sql)
            for sql in "BEGIN", "SELECT 2", change:
                client.must(sql)
            codes.append(client.query(later).code)
            client.must("ROLLBACK")
            client.must(";")
        return [code for code in codes if code]

    assert not any(refusals(server, *way) for way in WAYS)
    same([[]] * len(WAYS), [refusals(site.proxy(server), *way)[1:] for way in WAYS], "the errors behind each first")


main(case)
