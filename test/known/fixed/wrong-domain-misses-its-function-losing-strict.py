"""A domain's check passes NULL to a strict function, which then loses STRICT. A new client's row is checked by it.

Control: it passes no NULL.
"""

from rig import CONTROL, main, same


def play(server, endpoint):
    server.sql(
        "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s",
        "CREATE FUNCTION s.above(int, int) RETURNS bool STRICT LANGUAGE plpgsql AS 'BEGIN RETURN $1 > coalesce($2, 0); END'",
        f"CREATE DOMAIN s.d AS int CHECK (s.above(VALUE, {0 if CONTROL else 'NULL'})); CREATE TABLE s.t (v s.d); CREATE TABLE s.u (v s.d)",
    )
    forms = ["INSERT INTO s.%s VALUES (%d)", "BEGIN; INSERT INTO s.%s VALUES (%d); COMMIT"]
    endpoint.sql(*(form % ("t", 1) for form in forms * 2))
    server.sql("ALTER FUNCTION s.above CALLED ON NULL INPUT")
    return [endpoint.wire().query(form % (table, -1)).code for table in "ut" for form in forms]


def case(site):
    server = site.postgres()
    same(play(server, server), play(server, site.proxy(server)))


main(case)
