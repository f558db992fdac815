"""While the proxy's own login is refused, a role with its own default_transaction_read_only cannot see that a fence has been lifted.

Who meets it: two faults at once. Its client gets 57P03, where a direct one is served.
Control: the proxy's password stays.
"""

import psycopg

from rig import CONTROL, HOST, expect, main, until

HBA = "host all,replication postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def case(site):
    server = site.postgres(hba=HBA)
    server.sql("CREATE ROLE carpool SUPERUSER LOGIN PASSWORD 'old'; CREATE ROLE app LOGIN PASSWORD 'pw'; CREATE TABLE t (n int); GRANT ALL ON t TO app")
    server.sql("ALTER ROLE app SET default_transaction_read_only = off")
    standby = server.backup(standby=True).start()
    node = site.proxy(f"postgres://carpool:old@{HOST}:{server.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--backend-wait", "3s")
    client = psycopg.connect(node.url("app", password="pw"), autocommit=True)
    client.execute("TABLE t")
    if not CONTROL:
        server.sql("ALTER ROLE carpool PASSWORD 'new'")
    server.sql("ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
    assert until(lambda: "it is read-only" in node.log(), 60)
    server.sql("ALTER SYSTEM RESET default_transaction_read_only", "SELECT pg_reload_conf()")
    try:
        code = client.execute("SELECT 1; INSERT INTO t VALUES (1)").statusmessage
    except psycopg.Error as error:
        code = error.sqlstate
    expect(server.sql("TABLE t"), f"the client got {code}")


main(case)
