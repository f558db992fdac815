"""A transaction inserts a parent and then, say, fills a temporary table with a serial: a later currval() gives the previous parent's ID.

Control: each transaction inserts the parent and does nothing else.
"""

from rig import CONTROL, expect, main

PARENT = "INSERT INTO t5.parent DEFAULT VALUES"
SERIAL = "CREATE TABLE line (id serial); INSERT INTO line DEFAULT VALUES"
SCHEMAS = "".join(f"CREATE SCHEMA t{n}; CREATE TABLE t{n}.parent (id bigserial); SELECT setval('t{n}.parent_id_seq', {n}00);" for n in range(1, 6))
ALONE = "CREATE SCHEMA t5; CREATE TABLE t5.parent (id bigserial);"

# Each has a set-up, and statements that give the sequence its next value.
PLAYS = {
    "temporary table with a serial": (
        ALONE,
        ["BEGIN", PARENT, "CREATE TEMP TABLE line (id serial) ON COMMIT DROP", "INSERT INTO line DEFAULT VALUES", "COMMIT"],
    ),
    "another sequence dropped": (ALONE + "CREATE SEQUENCE brief", ["BEGIN", PARENT, "SELECT nextval('brief')", "DROP SEQUENCE brief", "COMMIT"]),
    "new table rolled back": (ALONE, ["BEGIN", PARENT, SERIAL, "ROLLBACK"]),
    "new table in a prepared transaction": (ALONE, ["BEGIN", PARENT, SERIAL, "PREPARE TRANSACTION 'one'", "COMMIT PREPARED 'one'"]),
    "two of five tenants' tables": (SCHEMAS, ["BEGIN", PARENT, "INSERT INTO t1.parent DEFAULT VALUES", "COMMIT"]),
    "setval in a function": (
        ALONE + "CREATE FUNCTION skip_to(s regclass, n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT setval(s, n)'",
        ["SELECT skip_to('t5.parent_id_seq', 70)"],
    ),
}


def case(site):
    server = site.postgres(fsync="off", max_prepared_transactions=2)
    node = site.proxy(server)

    def currval_is_newest(endpoint, database, setup, statements):
        server.sql(f"CREATE DATABASE {database}")
        server.sql(setup, database=database)
        client = endpoint.wire(database=database)
        first = client.must(PARENT + " RETURNING id")
        for statement in ["BEGIN", PARENT, "COMMIT"] if CONTROL else statements:
            client.must(statement)
        reply = client.query("SELECT currval('t5.parent_id_seq')")
        client.close()
        return reply.rows == server.sql("SELECT last_value FROM t5.parent_id_seq", database=database) != first

    wrong = []
    for number, (name, (setup, statements)) in enumerate(PLAYS.items()):
        if not currval_is_newest(server, f"direct{number}", setup, statements):
            raise RuntimeError(f"{name}: wrong on a direct connection")
        if not currval_is_newest(node, f"proxied{number}", setup, statements):
            wrong.append(name)
    expect(not wrong, f"currval missed the draw in {len(wrong)} of {len(PLAYS)}: {'; '.join(wrong)}")


main(case)
