"""Each transaction that selects pg_backend_pid() now costs its backend. After a change of password, one such call ends the role's other clients.

psycopg and JDBC without autocommit send that call inside a transaction. No backend is terminated by anybody.

Who meets it: a rotated password or an expired token, and an application that logs its process ID.
Control: the transaction selects 2.
"""

import psycopg

from rig import CONTROL, Bug, main


def case(site):
    server = site.postgres(hba="host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'old'")
    node = site.proxy(server)
    asker, bystander = (psycopg.connect(node.url("app", password="old")) for _ in range(2))

    def run(client, sql):
        client.execute(sql)
        client.commit()

    run(bystander, "SELECT 2")
    server.sql("ALTER ROLE app PASSWORD 'new'")
    for calls in range(1, 5):
        run(asker, "SELECT 2" if CONTROL else "SELECT pg_backend_pid()")
        try:
            run(bystander, "SELECT 2")
        except psycopg.Error as error:
            raise Bug(f"after {calls} such call, another client got {error.sqlstate} {error}")


main(case)
