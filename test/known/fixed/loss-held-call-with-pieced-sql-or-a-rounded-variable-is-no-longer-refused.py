"""Writes that 0.4.0 refuses with 40001 behind a PAUSE now run late, and confirmed data is lost in silence. So this is a regression.
Readings sent 1.1 s apart get one second and are skipped, and an older state overwrites a newer one, when
 - a function rounds the time by a variable that is declared without a value: DECLARE t timestamptz(0); BEGIN t := now();
 - it pieces its SQL together: EXECUTE 'INSERT INTO readings (device) VALUES (' || d || ') ON CONFLICT DO NOTHING';
 - it names the table by format('UPDATE %I SET .., at = now() WHERE .. AND at < now()');
 - the guard's column is called epoch. (One that is called "end" or "order" is missed by the release too.)

Control: the variable has its value in the declaration, the SQL is static, and the column is called stamp.
Found by a model testing the fixes for late times.
"""

import time

from rig import CONTROL, Query, expect, main, same

VARIABLE = "DECLARE t timestamptz(0) := now(); BEGIN" if CONTROL else "DECLARE t timestamptz(0); BEGIN t := now();"
PIECED = (
    "INSERT INTO pieced (value) VALUES (v) ON CONFLICT DO NOTHING"
    if CONTROL
    else "EXECUTE 'INSERT INTO pieced (value) VALUES (' || v || ') ON CONFLICT DO NOTHING'"
)
NAMED = (
    "UPDATE state SET value = v, at = now() WHERE at < now()"
    if CONTROL
    else "EXECUTE format('UPDATE %I SET value = $1, at = now() WHERE at < now()', 'state') USING v"
)
STAMP = "stamp" if CONTROL else "epoch"
SCHEMA = f"""
CREATE TABLE by_variable (value int, at timestamptz UNIQUE);
CREATE TABLE pieced (value int, at timestamptz(0) UNIQUE DEFAULT now());
CREATE TABLE state (value text, at timestamptz); INSERT INTO state VALUES ('first', '2020-01-01');
CREATE TABLE counted (value text, {STAMP} numeric); INSERT INTO counted VALUES ('first', 0);
CREATE FUNCTION add_by_variable(v int) RETURNS void LANGUAGE plpgsql AS $${VARIABLE} INSERT INTO by_variable VALUES (v, t) ON CONFLICT DO NOTHING; END$$;
CREATE FUNCTION add_pieced(v int) RETURNS void LANGUAGE plpgsql AS $$BEGIN {PIECED}; END$$;
CREATE FUNCTION report(v text) RETURNS void LANGUAGE plpgsql AS $$BEGIN {NAMED}; END$$"""
GUARDED = {
    "state": "SELECT report('{}')",
    "counted": f"UPDATE counted SET value = '{{}}', {STAMP} = extract(epoch FROM now()) WHERE {STAMP} < extract(epoch FROM now())",
}


def case(site):
    server = site.postgres(fsync="off")
    server.sql(SCHEMA)
    node = site.proxy(server)
    readers = {(table, value): node.wire() for value in range(3) for table in ("by_variable", "pieced")}
    reporters = {table: node.wire() for table in GUARDED}
    node.console("PAUSE")
    for table, client in reporters.items():
        client.send(Query(GUARDED[table].format("older")))
    for (table, value), client in readers.items():
        time.sleep(1.1 if value and table == "by_variable" else 0)
        client.send(Query(f"BEGIN; SELECT add_{table}({value}); COMMIT"))
    server.sql(*(sql.format("newer") for sql in GUARDED.values()))  # as through another node
    node.console("RESUME")
    replies = {key: client.read() for key, client in (readers | reporters).items()}
    assert all(reply.ok or reply.code == "40001" for reply in replies.values()), replies
    lost = [(table, value) for table, value in readers if replies[table, value].ok and not server.sql(f"SELECT FROM {table} WHERE value = {value}")]
    stale = [table for table in GUARDED if server.value(f"SELECT value FROM {table}") != "newer"]
    expect(not lost and not stale, f"confirmed readings that are lost: {lost}; tables in which the older state has won: {stale}")
    client = node.wire()
    for table in "by_variable", "pieced":
        server.sql(f"DELETE FROM {table}")
        client.insist(Query(f"BEGIN; SELECT add_{table}(0); COMMIT"))
        expect(server.sql(f"TABLE {table}"), f"a later reading is not in {table}")
    for table, sql in GUARDED.items():
        client.insist(Query(sql.format("newest")))
        same("newest", server.value(f"SELECT value FROM {table}"), "the state after a later write")


main(case)
