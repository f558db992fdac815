"""A domain's check calls a SQL function, which the backend has read for another client. A transaction changes its role or time zone behind its first statement.

A read by a role that may not run the function gets 42501, and an insert under another zone 0A000. Directly both succeed.
Control: the change is the transaction's first statement.
"""

from rig import CONTROL, main, same

SCHEMA = """CREATE ROLE guest; CREATE ROLE app LOGIN IN ROLE guest;
CREATE FUNCTION has_at(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 ~ '@'$$; CREATE DOMAIN mail text CHECK (has_at(VALUE));
CREATE FUNCTION recent(timestamptz) RETURNS bool STABLE LANGUAGE sql AS $$SELECT $1 >= '2020-01-01'$$; CREATE DOMAIN moment timestamptz CHECK (recent(VALUE));
CREATE TABLE mails (a mail); CREATE TABLE moments (a moment); GRANT ALL ON mails, moments TO PUBLIC;
REVOKE ALL ON FUNCTION has_at FROM PUBLIC; GRANT EXECUTE ON FUNCTION has_at TO app"""
VISIT = "INSERT INTO moments VALUES ('2021-01-01')"
# The first client's statement, and the second's change and statement.
WAYS = (("INSERT INTO mails VALUES ('a@b')", "SET LOCAL ROLE guest", "TABLE mails"), (VISIT, "SET LOCAL TimeZone = 'Asia/Tokyo'", VISIT))


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)

    def code(endpoint, earlier, change, later):
        first, second = endpoint.wire("app"), endpoint.wire("app")
        for sql in ("BEGIN", earlier, "COMMIT", ";") * 3:
            first.must(sql)
        for sql in ("BEGIN", change if CONTROL else "SELECT 2", change):
            second.must(sql)
        return second.query(later).code

    same([code(server, *way) for way in WAYS], [code(site.proxy(server), *way) for way in WAYS], "the errors")


main(case)
