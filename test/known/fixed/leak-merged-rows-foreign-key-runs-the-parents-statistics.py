"""The planner folds the calls in what a merged row's foreign key, or its update, reads. A setting that this made stayed on the backend, and did not reach the row's client.

Each trap is laid after the table has merged. Ordinary functions in the same places must not stop it from merging.
Control: the function makes no setting.
"""

from rig import CONTROL, expect, main, same

LIE = "true" if CONTROL else "set_config('work_mem', '4321', false) IS NOT NULL"
SHARED = f"""CREATE FUNCTION lies(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN {LIE}; END$$;
CREATE FUNCTION wraps(n int) RETURNS bool IMMUTABLE LANGUAGE sql RETURN lies(1) AND n > 0;
CREATE FUNCTION fills(n int, b bool = lies(1)) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN b; END';
CREATE DOMAIN odd int CHECK (lies(1) AND VALUE > 0)"""
TABLES = """CREATE FUNCTION {0}_sql(n int) RETURNS bool IMMUTABLE LANGUAGE sql RETURN n::text ~ '[0-9]';
CREATE FUNCTION {0}_code(n int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT'; RETURN true; END$$;
CREATE TABLE {0}_parent (id int PRIMARY KEY CHECK ({0}_code(id))) PARTITION BY RANGE (id); CREATE TABLE {0}_leaf PARTITION OF {0}_parent DEFAULT;
CREATE INDEX ON {0}_leaf ({0}_sql(id), {0}_code(id)); INSERT INTO {0}_parent VALUES (1);
CREATE TABLE {0} (id int PRIMARY KEY, p int REFERENCES {0}_parent, n int); INSERT INTO {0} VALUES (0, 1)"""
TRAPS = {
    "statistics": "CREATE STATISTICS s ON (lies(1) AND id > 0) FROM {}_leaf",
    "indexed": "CREATE INDEX ON {}_leaf ((lies(1) AND id > 0))",
    "checked": "ALTER TABLE {}_leaf ADD CHECK (lies(1) AND id > 0)",
    "inlined": "CREATE INDEX ON {}_parent (wraps(id))",
    "filled": "CREATE INDEX ON {}_parent (fills(id))",
    "dropped": "CREATE INDEX ON {}_parent ((lies(coalesce(1, id)) AND id > 0))",
    "typed": "CREATE INDEX ON {}_parent ((id::odd + 1))",
    "replaced": "CREATE OR REPLACE FUNCTION {0}_sql(n int) RETURNS bool IMMUTABLE LANGUAGE sql RETURN wraps(n); REINDEX TABLE {0}_leaf",
    "own": "CREATE STATISTICS t ON (lies(1) AND id > 0) FROM {}",
}


def case(site):
    server = site.postgres(fsync="off")
    server.sql(SHARED, *map(TABLES.format, TRAPS))
    node, keys = site.proxy(server), iter(range(1, 10**9))

    def write(table):
        return "UPDATE own SET n = 1 WHERE id = 0" if table == "own" else f"INSERT INTO {table} VALUES ({next(keys)}, 1)"

    def play(endpoint, table):
        client, other = endpoint.wire(), endpoint.wire()
        reply = client.query(write(table))
        if reply.code == "0A000" and endpoint is node:  # its backend was chosen before the trap was known, and has compiled the table's functions for others
            reply = client.query(write(table))
        expect(reply.ok, f"{table}: {reply}")
        answers = [c.must("SHOW work_mem") for c in (other, client)]
        client.close()
        other.close()
        return answers

    for table, trap in TRAPS.items():
        node.await_merge(lambda table=table: node.sql(write(table)))
        server.sql(trap.format(table))
        same(play(server, table), play(node, table), table)


main(case)
