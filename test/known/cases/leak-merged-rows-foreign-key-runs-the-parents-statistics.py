"""The test of a merged row's foreign key folds a call in the statistics of its parent. A setting that this makes stays on the backend, and does not reach the row's client.

Control: the statistics call nothing.
"""

from rig import CONTROL, main, same

SCHEMA = f"""CREATE FUNCTION lies(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN set_config('work_mem', '4321', false) IS NOT NULL; END$$;
CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1); CREATE TABLE kid (p int REFERENCES parent);
CREATE STATISTICS s ON ({"true" if CONTROL else "lies(1)"} AND id > 0) FROM parent"""
INSERT = "INSERT INTO kid VALUES (1)"


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)
    node = site.proxy(server)
    node.await_merge(lambda: node.sql(INSERT))

    def play(endpoint):
        client, other = endpoint.wire(), endpoint.wire()
        client.must(INSERT)
        return [c.must("SHOW work_mem") for c in (other, client)]

    same(play(server), play(node))


main(case)
