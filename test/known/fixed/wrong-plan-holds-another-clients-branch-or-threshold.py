"""Two clients call one function, each always in its own way. Neither may meet what the other's call has put in a plan."""

from rig import main, same

SETUP = """
CREATE TABLE x AS SELECT 1 AS v;
CREATE TABLE y AS SELECT 'a'::text AS v;
CREATE FUNCTION pick(n int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE r record;
BEGIN IF n = 1 THEN SELECT * INTO r FROM x; ELSE SELECT * INTO r FROM y; END IF; RETURN r.v::text; END$$;
CREATE EXTENSION pg_trgm;
CREATE FUNCTION alike(a text, b text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN a % b; END$$;
CREATE FUNCTION greets() RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN alike('hello', 'hallo'); END$$"""

PLAYS = {
    "a record": ("SELECT pick(1)", "SELECT pick(2)"),
    "a threshold": [f"SET LOCAL pg_trgm.similarity_threshold = {n}; SELECT greets()" for n in (0.1, 0.9)],
}


def play(endpoint, queries):
    clients = {query: endpoint.wire() for query in queries}
    return {(query, repr(client.query(query).gist)) for _ in range(12) for query, client in clients.items()}


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    node = site.proxy(server)
    same([], [name for name, queries in PLAYS.items() if play(server, queries) != play(node, queries)], "wrong answers")


main(case)
