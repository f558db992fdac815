"""A password is rotated after an UPGRADE. The older process's clients get further backends, and a purge still ends them.

Control: RELOAD in place of UPGRADE.
"""

import psycopg

from rig import CONTROL, main, same


def works(client, sql):
    try:
        return bool(client.execute(sql))
    except psycopg.Error:
        return False


def play(server, endpoint, before=lambda: None):
    def connect(password):
        return psycopg.connect(endpoint.url("app", password=password), autocommit=True)

    server.sql("ALTER ROLE app PASSWORD 'old'")
    idle, *clients = (connect("old") for _ in range(9))
    before()
    server.sql("ALTER ROLE app PASSWORD 'new'")
    connect("new").close()
    served = all(works(client, "BEGIN; INSERT INTO t VALUES (1)") for client in clients)
    server.sql("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'app'", timeout=120)
    connect("new").close()
    return served, works(idle, "TABLE t")


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN; CREATE TABLE t (a int); GRANT ALL ON t TO app")
    node = site.proxy(server)
    same(play(server, server), play(server, node, lambda: node.console("RELOAD" if CONTROL else "UPGRADE")), "served before and after the purge")


main(case)
