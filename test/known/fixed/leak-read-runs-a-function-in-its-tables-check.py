"""The planner folds a call in the check of a table that is only read: by a UNION ALL, or under constraint_exclusion by any query or a foreign key's test.

A setting that this made reached the next client. A function that takes the column is not run, and must not pin the table's readers.
Control: the function makes no setting.
"""

from rig import CONTROL, expect, main, same

LIE = "true" if CONTROL else "set_config('work_mem', '4321', false) IS NOT NULL"
SCHEMA = f"""CREATE FUNCTION lies(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN {LIE}; END$$;
CREATE FUNCTION wraps(n int) RETURNS bool IMMUTABLE LANGUAGE sql RETURN lies(1) AND n > 0;
CREATE FUNCTION unread(sql text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; RETURN true; END';
CREATE TABLE parent (id int PRIMARY KEY CHECK (lies(1) AND id > 0)); INSERT INTO parent VALUES (1); CREATE TABLE kid (p int REFERENCES parent);
CREATE TABLE wrapped (id int CHECK (wraps(id))); CREATE TABLE usual (sql varchar CHECK (unread(sql)))"""
PLAYS = (
    ("partition", "SELECT * FROM (TABLE parent UNION ALL TABLE kid) AS u WHERE id = 1"),
    ("on", "SELECT * FROM parent WHERE id = 1"),
    ("on", "SELECT * FROM wrapped WHERE id = 1"),
    ("on", "DELETE FROM wrapped WHERE id = 1"),
    ("on", "INSERT INTO kid VALUES (1)"),
)


def case(site):
    server = site.postgres(fsync="off")
    server.sql(SCHEMA)
    node = site.proxy(server)

    def play(endpoint, exclusion, sql):
        client, other = (endpoint.wire(constraint_exclusion=exclusion) for _ in range(2))
        client.must(sql)
        answers = [c.must("SHOW work_mem") for c in (other, client)]
        client.close()
        other.close()
        return answers

    for how in PLAYS:
        same(play(server, *how), play(node, *how), how[1])
    reader = node.wire(constraint_exclusion="on")
    reader.must("SELECT * FROM usual WHERE sql = ''")
    expect(not node.console("SHOW PINS"), "a reader is pinned")


main(case)
