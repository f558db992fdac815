"""The proxy's own password has been changed without a reload; the primary is made read-only and writable again, and connected clients of a role with its own default_transaction_read_only stay shut out.

Control: the role has no such default.
"""

import time

import psycopg

from rig import CONTROL, HOST, expect, main, until

HBA = "host all,replication postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def case(site):
    server = site.postgres(hba=HBA)
    server.sql("CREATE ROLE carpool SUPERUSER LOGIN PASSWORD 'old'; CREATE ROLE app LOGIN PASSWORD 'pw'; CREATE TABLE t (n int); GRANT ALL ON t TO app")
    if not CONTROL:
        server.sql("ALTER ROLE app SET default_transaction_read_only = on")
    standby = server.backup(standby=True).start()
    node = site.proxy(f"postgres://carpool:old@{HOST}:{server.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--backend-wait", "10s")
    client = psycopg.connect(node.url("app", password="pw"), autocommit=True)
    client.execute("TABLE t")
    server.sql("ALTER ROLE carpool PASSWORD 'new'")
    server.sql("ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
    until(lambda: not node.ready())
    time.sleep(2)
    server.sql("ALTER SYSTEM RESET default_transaction_read_only", "SELECT pg_reload_conf()")
    time.sleep(2)
    try:
        client.execute("TABLE t")
    except psycopg.Error as error:
        expect(False, f"after the fence was lifted: {error.sqlstate} {error}")


main(case)
