"""A simple query calls a function that reads an insert with `DO NOTHING` from a table and runs it; it succeeds although the row that it met is not on the standby.

Control: the call is sent in the extended protocol.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE history (n int PRIMARY KEY)",
        "CREATE TABLE orders AS SELECT 'INSERT INTO history VALUES (1) ON CONFLICT DO NOTHING' AS command",
        "CREATE FUNCTION obey() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT command FROM orders); END$$",
    )
    client = site.proxy(server).wire()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    server.wire(synchronous_commit="local").must("INSERT INTO history VALUES (1)")
    reply = (client.execute if CONTROL else client.query)("SELECT obey()", timeout=5)
    expect(not reply.ok, "the call succeeded while the standby was away")


main(case)
