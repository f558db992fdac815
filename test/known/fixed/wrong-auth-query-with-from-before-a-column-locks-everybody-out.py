"""An `auth-query` with extract(.. FROM a.column), trim(.. FROM a.column) or IS DISTINCT FROM a.column fails every login with 57P03.

The query reads only pg_authid, meets every rule of security.md and of the changelog's table, and worked in 0.3.0.
The log says "a.rolvaliduntil does not exist".

Who meets it: an upgrade with such a query; uncommon. New since f9b920d.
Control: the column is not qualified.
"""

import psycopg

from rig import CONTROL, Bug, main


def case(site):
    server = site.postgres(hba="host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'pw'")
    column = "rolvaliduntil" if CONTROL else "a.rolvaliduntil"
    query = f"SELECT a.rolpassword FROM pg_catalog.pg_authid a WHERE a.rolname = $1 AND coalesce(extract(epoch FROM {column} - now()) > 0, true)"
    node = site.proxy(server, "--auth-query", query)
    try:
        psycopg.connect(node.url("app", password="pw"))
    except psycopg.OperationalError as error:
        raise Bug(f"{error}; the log: {[line[-60:] for line in node.log().splitlines() if 'look-up failed' in line][:1]}") from None


main(case)
