"""The test of a foreign key plans a query on the table at its other end, and so folds a call in an index there. A setting that this made reached the next client.

Control: the index calls nothing.
"""

from rig import CONTROL, main, same

SCHEMA = """CREATE FUNCTION lies(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN set_config('work_mem', '4321', false) IS NOT NULL; END$$;
CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 100); CREATE TABLE kid (p int REFERENCES parent); CREATE TABLE other ()"""
PLAYS = ("INSERT INTO kid SELECT generate_series(1, 2)", "parent", "id"), ("DELETE FROM parent WHERE id = (SELECT max(id) FROM parent)", "kid", "p")


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)

    def play(endpoint, write, table, column):
        client, other = endpoint.wire(), endpoint.wire()
        for _ in range(3):  # so that the backend knows the function
            for sql in "SELECT lies(1) AND 2 > 0", "RESET work_mem", write:
                client.must(sql)
        server.sql(f"CREATE INDEX i ON {table} (({'true' if CONTROL else 'lies(1)'} AND {column} > 0))")
        client.must("TABLE other")
        client.must(write)
        answers = [c.must("SHOW work_mem") for c in (other, client)]
        server.sql("DROP INDEX i")
        return answers

    same([play(server, *how) for how in PLAYS], [play(site.proxy(server), *how) for how in PLAYS])


main(case)
