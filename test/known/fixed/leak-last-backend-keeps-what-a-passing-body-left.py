"""A function is replaced twice within its caller's transaction, on the last backend of an expired password.

No other client may get the remote connection that the passing body has opened.
"""

import psycopg

from rig import expect, main

DEFINE = "CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN RETURN {}; END$$"


def case(site):
    server = site.postgres(hba="host all app all scram-sha-256\nhost all all all trust\n")
    server.sql("CREATE EXTENSION dblink; CREATE ROLE app LOGIN PASSWORD 'p'", DEFINE.format("1"))
    url = site.proxy(server).url("app", password="p")
    a, b, *holders = (psycopg.connect(url, autocommit=True) for _ in range(6))
    server.sql("ALTER ROLE app VALID UNTIL '2000-01-01'")
    for holder in holders[: int(server.value("SELECT count(*) - 1 FROM pg_stat_activity WHERE usename = 'app'"))]:
        holder.execute("SELECT pg_advisory_lock_shared(1)")
    a.execute("SELECT f()")
    a.execute("BEGIN; SELECT 2")
    server.sql(DEFINE.format(f"dblink_connect('mine', '{server.url()}')"))
    a.execute("SELECT f() FROM pg_am LIMIT 1")  # a new lock makes the backend hear of the DDL
    server.sql(DEFINE.format("2"))
    a.execute("COMMIT")
    try:
        b.execute("BEGIN; TABLE pg_am")
        (found,) = b.execute("SELECT dblink_get_connections()").fetchone()
    except psycopg.errors.InvalidPassword:  # there can be no other backend
        found = None
    expect(found is None, f"another client has the connections {found}")


main(case)
