"""A function that another calls under a SET clause, or as its definer, is planned so. That plan must not serve other clients."""

from rig import main, same

SETUP = """
CREATE ROLE app LOGIN;
CREATE FUNCTION other() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN 1; END$$;
CREATE FUNCTION cutoff() RETURNS numeric LANGUAGE plpgsql AS $$BEGIN RETURN extract(epoch FROM '2020-01-01'::timestamptz); END$$;
CREATE FUNCTION tokyo() RETURNS numeric LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' AS $$BEGIN RETURN cutoff(); END$$;
CREATE SCHEMA private;
CREATE TABLE private.t AS SELECT 42 AS a;
GRANT SELECT ON private.t TO PUBLIC;
CREATE FUNCTION helper() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT a FROM private.t); END$$;
CREATE FUNCTION api() RETURNS bool LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN RETURN helper() > 0; END$$"""


def play(endpoint, outer, inner):
    a, b, seen = endpoint.wire("app"), endpoint.wire("app"), set()
    b.must("SELECT other()")
    for _ in range(12):
        a.must(f"SELECT {outer}()")
        seen.add(repr(b.query(f"SELECT {inner}()").gist))
    return seen


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    plays = (("tokyo", "cutoff"), ("api", "helper"))
    same([play(server, *pair) for pair in plays], [play(site.proxy(server), *pair) for pair in plays])


main(case)
