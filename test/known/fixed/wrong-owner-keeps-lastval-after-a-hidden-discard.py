"""Code that is not proved runs DISCARD SEQUENCES. Its client must then have no lastval, although it drew on another backend."""

from rig import main, same

SETUP = """
CREATE SEQUENCE s;
CREATE TABLE commands AS SELECT 'DISCARD SEQUENCES' AS sql;
CREATE ROLE app LOGIN;
GRANT ALL ON s, commands TO app;
CREATE FUNCTION run() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT sql FROM commands); END$$"""


def play(endpoint):
    clients = [endpoint.wire(), endpoint.wire(user="app")]
    return [client.query(sql).code for client in clients for sql in ("SELECT nextval('s')", "SELECT run()", "SELECT lastval()")]


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    same(play(server), play(site.proxy(server)))


main(case)
