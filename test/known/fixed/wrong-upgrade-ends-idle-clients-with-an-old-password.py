"""Six roles have an idle client each, whose password has been changed. They stay when new clients get busy after an UPGRADE.

Control: RELOAD in place of UPGRADE.
"""

import psycopg

from rig import CONTROL, main, same, until

ROLES = [f"tenant{number}" for number in range(6)]


def ask(client):
    try:
        return client.execute("SELECT count(*) FROM t").fetchone()[0]
    except psycopg.Error as error:
        return str(error)[:75]


def case(site):
    server = site.postgres(hba="host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n")
    server.sql("CREATE TABLE t (a int)", "GRANT ALL ON t TO PUBLIC", *[f"CREATE ROLE {role} LOGIN PASSWORD 'old'" for role in ROLES])
    node = site.proxy(server, "--max-backends", 24)
    direct, proxied = ([psycopg.connect(to.url(role, password="old"), autocommit=True) for role in ROLES] for to in (server, node))
    server.sql(*[f"ALTER ROLE {role} PASSWORD 'new'" for role in ROLES])
    same([ask(client) for client in direct], [ask(client) for client in proxied], "before the upgrade")

    node.console("RELOAD" if CONTROL else "UPGRADE")
    newcomers = [node.wire() for _ in range(4)]
    for client in newcomers:
        client.must("BEGIN; SELECT FROM t")
    until(lambda: server.sql("SELECT usename FROM pg_stat_activity WHERE usename ~ 'tenant' GROUP BY 1 HAVING count(*) = 1"), 3)  # only the direct one
    held = server.value("SELECT count(*) - 7 FROM pg_stat_activity WHERE backend_type = 'client backend'")
    same([ask(client) for client in direct], [ask(client) for client in proxied], f"with {held} of 24 backends open")


main(case)
