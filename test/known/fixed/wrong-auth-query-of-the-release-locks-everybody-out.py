"""An auth-query that names its function without a schema, as many of PgBouncer's do, now fails every login. /readyz stays 200.

So does one whose right comes from the default role of the URL's user (ALTER ROLE .. SET role, with NOINHERIT).

Who meets it: plain use, at the upgrade.
Control: the query names the schema, and the user has the right itself.
"""

import psycopg

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(hba="host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n")
    server.sql(
        "CREATE ROLE app LOGIN PASSWORD 'a'; CREATE ROLE pool LOGIN PASSWORD 'p'",
        "CREATE ROLE rotated LOGIN NOINHERIT PASSWORD 'p' IN ROLE pool; ALTER ROLE rotated SET role = pool",
        "CREATE FUNCTION user_search(text) RETURNS TABLE (usename name, passwd text) SECURITY DEFINER LANGUAGE sql"
        " AS 'SELECT usename, passwd FROM pg_shadow WHERE usename = $1'",
        "REVOKE ALL ON FUNCTION user_search FROM public; GRANT EXECUTE ON FUNCTION user_search TO pool",
    )
    refused = []
    for user, schema in [("pool", "public.")] if CONTROL else [("pool", ""), ("rotated", "public.")]:
        node = site.proxy(server.url(user, password="p"), "--auth-query", f"SELECT * FROM {schema}user_search($1)", wait=False)
        until(lambda node=node: node.ready() or not node.alive(), 10)
        try:
            psycopg.connect(node.url("app", password="a")).close()
        except psycopg.OperationalError as error:
            if node.ready():
                refused.append(f"{schema}user_search as {user}: {error}")
    expect(not refused, f"a ready node refuses the login: {refused}")


main(case)
