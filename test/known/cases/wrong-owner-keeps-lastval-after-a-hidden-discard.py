"""Code that is not proved runs DISCARD SEQUENCES. Its client must then have no lastval, although it drew on another backend."""

from rig import main, same

SETUP = """
CREATE SEQUENCE s;
CREATE TABLE commands AS SELECT 'DISCARD SEQUENCES' AS sql;
CREATE FUNCTION run() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT sql FROM commands); END$$"""


def play(endpoint):
    return [client.query(sql).code for client in [endpoint.wire()] for sql in ("SELECT nextval('s')", "SELECT run()", "SELECT lastval()")]


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    same(play(server), play(site.proxy(server)))


main(case)
