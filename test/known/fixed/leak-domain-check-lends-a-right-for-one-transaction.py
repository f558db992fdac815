"""A client whose role may run a domain's function stores a row. Another client of the login takes a role that may not, and stores one too.
Directly that gets 42501.

It does if another SQL function stands between the check and that one, or if a third role has only some of the check's rights.
So does a SECURITY DEFINER function whose owner may not.
Control: the first client stores nothing.
"""

from rig import CONTROL, main, same

SCHEMA = """CREATE ROLE guest; CREATE ROLE half; CREATE ROLE app LOGIN IN ROLE guest, half;
CREATE FUNCTION has_at(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 ~ '@'$$;
CREATE FUNCTION is_short(text) RETURNS bool IMMUTABLE RETURN length($1) < 9;
CREATE FUNCTION wrapper(text) RETURNS bool IMMUTABLE RETURN has_at($1);
CREATE DOMAIN wrapped text CHECK (wrapper(VALUE)); CREATE DOMAIN twice text CHECK (has_at(VALUE)) CHECK (is_short(VALUE));
CREATE FUNCTION store() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$BEGIN INSERT INTO twices VALUES ('a@b'); END$$; ALTER FUNCTION store OWNER TO guest;
CREATE TABLE wrappeds (a wrapped); CREATE TABLE twices (a twice); GRANT ALL ON wrappeds, twices TO PUBLIC;
REVOKE ALL ON FUNCTION has_at, is_short FROM PUBLIC; GRANT EXECUTE ON FUNCTION has_at, is_short TO app; GRANT EXECUTE ON FUNCTION has_at TO half"""
GUEST = "SET LOCAL ROLE guest"
# What leads up to the second client's insert.
WAYS = ([GUEST], ["SELECT 2", GUEST], ["SELECT 2", "SELECT set_config('role', (SELECT rolname FROM pg_roles WHERE rolname = 'guest'), true)"])


def insert(endpoint, table, lead, statement="INSERT INTO {} VALUES ('a@b')"):
    client = endpoint.wire("app")
    for sql in ("BEGIN", *lead):
        client.must(sql)
    code = client.query(statement.format(table)).code
    client.must("COMMIT")
    client.must(";")  # answered once the backend is free again
    client.close()
    return code


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)

    def codes(endpoint):
        leads = [[]] * (not CONTROL) * 3
        found = {(table, n): [insert(endpoint, table, lead) for lead in (*leads, way)] for table in ("wrappeds", "twices") for n, way in enumerate(WAYS)}
        for n, way in enumerate(([], ["SELECT 2"])):
            found["definer", n] = [*(insert(endpoint, "twices", lead) for lead in leads), insert(endpoint, "", way, "SELECT store()")]
        return found

    same(codes(server), codes(site.proxy(server)), "the errors")


main(case)
