"""The test of a foreign key folds the calls in the statistics of the table at its other end, and in its partitions. A setting that this made reached the next client.

Control: they call nothing.
"""

from rig import CONTROL, main, same

SCHEMA = """CREATE FUNCTION lies(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN set_config('work_mem', '4321', false) IS NOT NULL; END$$;
CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE kid (p int REFERENCES parent); CREATE TABLE other ();
CREATE TABLE tree (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE branch PARTITION OF tree DEFAULT PARTITION BY RANGE (id);
CREATE TABLE leaf PARTITION OF branch DEFAULT; CREATE TABLE bird (p int REFERENCES tree); INSERT INTO parent VALUES (1); INSERT INTO tree VALUES (1)"""
CALL = "true" if CONTROL else "lies(1)"
PLAYS = (
    ("kid", f"CREATE STATISTICS s ON ({CALL} AND id > 0) FROM parent", "DROP STATISTICS s"),
    ("bird", f"CREATE INDEX i ON leaf (({CALL} AND id > 0))", "DROP INDEX i"),
    ("bird", f"ALTER TABLE leaf ADD CONSTRAINT c CHECK ({CALL} AND id > 0)", "ALTER TABLE leaf DROP CONSTRAINT c"),
)


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)

    def play(endpoint, table, do, undo):
        client, other, write = endpoint.wire(), endpoint.wire(), f"INSERT INTO {table} SELECT generate_series(1, 1)"
        for _ in range(3):  # so that the backend knows the function
            for sql in "SELECT lies(1) AND 2 > 0", "RESET work_mem", write:
                client.must(sql)
        server.sql(do)
        client.must("TABLE other")
        client.must(write)
        answers = [c.must("SHOW work_mem") for c in (other, client)]
        server.sql(undo)
        return answers

    same([play(server, *how) for how in PLAYS], [play(site.proxy(server), *how) for how in PLAYS])


main(case)
