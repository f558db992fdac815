"""While the server refuses a role's old password, a connected client read a custom setting that only another had made as '', and not as NULL.

Now it gets NULL, or 28000 with nothing stored, and its other statements go on. Control: the password stays.
"""

import psycopg2

from rig import CONTROL, expect, main, same

SETUP = """CREATE ROLE app LOGIN PASSWORD 'first';
CREATE TABLE notes (tenant text DEFAULT current_setting('app.tenant', true), n int); GRANT ALL ON notes TO app;
CREATE FUNCTION tenant(name text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN current_setting(name, true); END'"""
READS = ["SELECT current_setting('app.tenant', true)", "SELECT tenant('app.' || 'tenant')", "INSERT INTO notes (n) VALUES (1) RETURNING tenant"]


def ask(cursor, sql):
    try:
        cursor.execute(sql)
        return cursor.fetchone()[0]
    except psycopg2.Error as e:
        return e.pgcode


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql(SETUP)
    node = site.proxy(server)
    setters, readers = ([psycopg2.connect(node.url("app", password="first")).cursor() for _ in range(8)] for _ in range(2))
    for setter in setters:
        setter.execute("SET app.tenant = 1")
    for setter in setters:
        setter.connection.commit()
    if not CONTROL:
        server.sql("ALTER ROLE app PASSWORD 'second'")
    for reader in readers:
        reader.connection.autocommit = True
        for read in READS:
            answer = ask(reader, read)
            expect(answer is None or answer == "28000" and not CONTROL, f"{read}: {answer!r}")
        expect(ask(reader, "SHOW app.tenant") in ("42704", "28000"), "SHOW knows the name")
        same(2, ask(reader, "SELECT 1 + 1"))
    same("0", server.value("SELECT count(tenant) FROM notes"), "rows with a tenant")


main(case)
