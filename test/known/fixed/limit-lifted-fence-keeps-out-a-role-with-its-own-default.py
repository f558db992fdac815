"""While the proxy's own login is refused, a role with its own default_transaction_read_only cannot see that a fence has been lifted.

Its client is served, or gets 57P03 and nothing runs. Once the proxy's login works again, the role is served.
"""

import psycopg

from rig import HOST, expect, main, until

HBA = "host all,replication postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def case(site):
    server = site.postgres(hba=HBA)
    server.sql("CREATE ROLE carpool SUPERUSER LOGIN PASSWORD 'old'; CREATE ROLE app LOGIN PASSWORD 'pw'; CREATE TABLE t (n int); GRANT ALL ON t TO app")
    server.sql("ALTER ROLE app SET default_transaction_read_only = off")
    standby = server.backup(standby=True).start()
    node = site.proxy(f"postgres://carpool:old@{HOST}:{server.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--backend-wait", "3s")
    client = psycopg.connect(node.url("app", password="pw"), autocommit=True)
    client.execute("TABLE t")
    server.sql("ALTER ROLE carpool PASSWORD 'new'")
    server.sql("ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
    assert until(lambda: "it is read-only" in node.log(), 60)
    server.sql("ALTER SYSTEM RESET default_transaction_read_only", "SELECT pg_reload_conf()")
    try:
        code = client.execute("SELECT 1; INSERT INTO t VALUES (1)").statusmessage
    except psycopg.Error as error:
        code = error.sqlstate
    stored = len(server.sql("TABLE t"))
    expect(code == "SELECT 1" if stored else code == "57P03" and not node.ready(), f"the client got {code}")
    server.sql("ALTER ROLE carpool PASSWORD 'old'")
    assert until(node.ready, 60)
    psycopg.connect(node.url("app", password="pw"), autocommit=True).execute("INSERT INTO t VALUES (1)")
    expect(len(server.sql("TABLE t")) == stored + 1, "the role is not served again")


main(case)
