"""A definer's function has a helper planned with its rights. Another client that reaches that helper by itself must be refused."""

from rig import main, same

SETUP = """
CREATE ROLE app LOGIN;
CREATE SCHEMA private;
CREATE TABLE private.t AS SELECT 'key' AS a;
GRANT SELECT ON private.t TO app;
CREATE FUNCTION secret() RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN 'key'; END$$;
REVOKE ALL ON FUNCTION secret FROM PUBLIC;
CREATE FUNCTION folds() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN secret(); END$$;
CREATE FUNCTION names() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN 'private.t'::regclass::text; END$$;
CREATE FUNCTION private.reads() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT a FROM private.t); END$$;
CREATE VIEW v AS SELECT private.reads();
GRANT SELECT ON v TO app"""
DEFINER = "CREATE FUNCTION api{}() RETURNS bool LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN RETURN {}() > ''; END$$"

# Each helper, and how the other client reaches it.
PLAYS = {"folds": "SELECT folds()", "names": "SELECT names()", "private.reads": "TABLE v"}


def lets_in(endpoint, allowed, denied):
    a, b = endpoint.wire("app"), endpoint.wire("app")
    return any(a.must(allowed) and b.query(denied).ok for _ in range(12))


def case(site):
    server = site.postgres()
    server.sql(SETUP, *(DEFINER.format(n, helper) for n, helper in enumerate(PLAYS)))
    endpoints = (server, site.proxy(server))
    same(*([sql for n, sql in enumerate(PLAYS.values()) if lets_in(endpoint, f"SELECT api{n}()", sql)] for endpoint in endpoints), "let in")


main(case)
