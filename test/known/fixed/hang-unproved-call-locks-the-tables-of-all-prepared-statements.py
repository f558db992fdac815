"""A client's first call of a function with dynamic SQL waits for a migration of a table that the call does not touch.

The client's driver has a prepared statement on that table from earlier. If the call comes first and is in a transaction, that holds the
table's lock until it ends, and the migration waits or times out.

Who meets it: plain use, with a driver that keeps prepared statements, code that is not proved, and a migration.
Control: the client has closed its prepared statement.
"""

from rig import CONTROL, SYNC, Close, Parse, expect, main

PATIENCE = 60


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE users (name text)",
        "CREATE TABLE reports (query text)",
        "INSERT INTO reports VALUES ('SELECT 42')",
        "CREATE FUNCTION report(OUT n int) LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT query FROM reports) INTO n; END'",
    )

    def client_of(endpoint):
        client = endpoint.wire()
        client.send(Parse("SELECT name FROM users", "names"), Close("S", "names") if CONTROL else b"", SYNC).read()
        return client

    def faults(endpoint):
        found, migration = [], server.wire()
        client = client_of(endpoint)
        migration.must("BEGIN; ALTER TABLE users ADD age int")
        if client.query("SELECT report()", timeout=PATIENCE).end == "silent":
            found.append(f"the call waited over {PATIENCE} s for a migration of another table")
        migration.must("ROLLBACK")
        client.close()

        client = client_of(endpoint)
        client.must("BEGIN")
        client.must("SELECT report()")
        if code := migration.query("BEGIN; SET LOCAL lock_timeout = '20s'; ALTER TABLE users ADD age int").code:
            found.append(f"a migration got {code} behind a transaction that has not touched its table")
        migration.must("ROLLBACK")
        client.must("COMMIT")
        return found

    if faults(server):
        raise RuntimeError("direct connections wait too")
    found = faults(site.proxy(server))
    expect(not found, "; ".join(found))


main(case)
