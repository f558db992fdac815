"""After a password's rotation, clients that ask for their process IDs leave the others a backend.

Control: they send SELECT now().
"""

import psycopg

from rig import CONTROL, main, same


def answer(client, sql):
    try:
        return client.execute(sql).statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "closed"


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")

    def play(target, name):
        server.sql(f"CREATE ROLE {name} LOGIN PASSWORD 'old'")
        clients = [psycopg.connect(target.url(name, password="old"), autocommit=True) for _ in range(10)]
        server.sql(f"ALTER ROLE {name} PASSWORD 'new'")
        for client in clients[:7]:
            answer(client, "SELECT now()" if CONTROL else "SELECT pg_backend_pid()")
        return [answer(client, "SELECT now()") for client in clients[7:]]

    same(play(server, "alice"), play(site.proxy(server), "bob"), "the bystanders")


main(case)
