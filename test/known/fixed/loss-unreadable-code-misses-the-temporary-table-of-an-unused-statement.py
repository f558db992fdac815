"""Dynamic SQL makes a temporary t and executes a prepared insert into t. The row must go where it goes directly.
That depends on whether the statement has been used since the client's first temporary object.

Control: the code makes no table.
"""

from rig import CONTROL, expect, main, until

RUN = "CREATE FUNCTION run(n int) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT command FROM commands WHERE id = n); END$$"
MAKE = "" if CONTROL else "CREATE TEMP TABLE t (v int); "
COMMANDS = [MAKE + "EXECUTE p", "SELECT", "EXECUTE p", "CREATE TEMP TABLE other ()", "CREATE TEMP TABLE other (); EXECUTE p"]
PREPARE, SCRATCH, MOVE, CALL = "PREPARE p AS INSERT INTO t VALUES (1)", "CREATE TEMP TABLE scratch () ON COMMIT DROP", None, "SELECT run(0)"
PLAYS = {
    "unused since the schema": [PREPARE, SCRATCH, CALL],
    "unused, and moved": [PREPARE, SCRATCH, MOVE, CALL],
    "unused by other code": [PREPARE, SCRATCH, "SELECT run(1)", CALL],
    "used by other code": [PREPARE, SCRATCH, "SELECT run(2)", CALL],
    "code has made the schema": [PREPARE, "SELECT run(3)", CALL],
    "code has made the schema, and used it": [PREPARE, "SELECT run(4)", CALL],
    "used, and moved": [PREPARE, SCRATCH, "EXECUTE p", MOVE, CALL],
    "its table was dropped": [PREPARE, "CREATE TEMP TABLE t (v int)", "EXECUTE p", "DISCARD TEMP", CALL],
    "first in a block": [SCRATCH, PREPARE, MOVE, "BEGIN", CALL, "COMMIT"],
    "another table on the new backend": [SCRATCH, MOVE, PREPARE, "CREATE TEMP TABLE other ()", CALL],
    "late in a block": [SCRATCH, PREPARE, MOVE, "BEGIN", "SELECT FROM t", CALL, "COMMIT"],
    "prepared in that block": [SCRATCH, MOVE, "BEGIN", PREPARE, CALL, "COMMIT"],
    "prepared in that query": [SCRATCH, MOVE, f"{PREPARE}; {CALL}"],
}


def case(site):
    server = site.postgres(autovacuum="off", fsync="off")
    server.sql("CREATE TABLE t (v int)", "CREATE TABLE commands (id int, command text)", RUN)
    server.sql(*(f"INSERT INTO commands VALUES ({n}, '{command}')" for n, command in enumerate(COMMANDS)))
    server.sql("CREATE ROLE app LOGIN; GRANT ALL ON t, commands TO app")
    node = site.proxy(server)

    def play(endpoint, steps):
        client, codes = endpoint.wire(user="app"), set()
        for sql in steps:
            if sql is not MOVE:
                codes.add(client.query(sql).code)
            elif endpoint is node:
                client.must("SELECT FROM t")
                server.sql("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'app'")
                assert until(lambda: client.query("SELECT FROM t").ok)
        client.close()
        return len(server.sql("DELETE FROM t RETURNING 1")), sorted(filter(None, codes))

    for name, steps in PLAYS.items():
        play(server, steps)  # the first use of a temporary schema creates it, which ends all plans
        direct, proxied = play(server, steps), play(node, steps)
        expect(proxied == direct, f"{name}: {proxied}, and directly {direct}")


main(case)
