"""A function fills a record from a table that its argument names. Each client names one table, and must not meet the other's type."""

from rig import main, same

SETUP = """
CREATE TABLE x AS SELECT 1 AS v;
CREATE TABLE y AS SELECT 'a'::text AS v;
CREATE FUNCTION first_of(name text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE r record;
BEGIN EXECUTE format('SELECT * FROM %I', name) INTO r; RETURN r.v::text; END$$"""


def play(endpoint):
    clients = {table: endpoint.wire() for table in "xy"}
    return {repr(client.query(f"SELECT first_of('{table}')")) for _ in range(12) for table, client in clients.items()}


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    same(play(server), play(site.proxy(server)))


main(case)
