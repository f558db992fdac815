"""The test of a merged row's foreign key folded a call in an index of its parent. A setting that this made stayed on the backend, and did not reach the row's client.

Control: the index calls nothing.
"""

from rig import CONTROL, main, same

SCHEMA = """CREATE FUNCTION lies(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN set_config('work_mem', '4321', false) IS NOT NULL; END$$;
CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
CREATE TABLE parent (id int PRIMARY KEY); CREATE INDEX ON parent (twice(id)); INSERT INTO parent VALUES (1); CREATE TABLE kid (p int REFERENCES parent)"""
INSERT = "INSERT INTO kid VALUES (1)"


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)
    node = site.proxy(server)
    node.await_merge(lambda: node.sql(INSERT))  # a call that takes a column is no obstacle
    server.sql(f"CREATE INDEX ON parent (({'true' if CONTROL else 'lies(1)'} AND id > 0))")

    def play(endpoint):
        client, other = endpoint.wire(), endpoint.wire()
        client.must(INSERT)
        return [c.must("SHOW work_mem") for c in (other, client)]

    same(play(server), play(node))


main(case)
