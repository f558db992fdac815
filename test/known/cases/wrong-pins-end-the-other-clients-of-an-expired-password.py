"""A role's password has expired, and its clients pin all of its backends with advisory locks; another client gets 28P01.

Control: the password stays valid.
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
        server.sql(f"CREATE ROLE {name} LOGIN PASSWORD 'secret'")
        clients = [psycopg.connect(target.url(name, password="secret"), autocommit=True) for _ in range(6)]
        if not CONTROL:
            server.sql(f"ALTER ROLE {name} VALID UNTIL '2000-01-01'")
        return [answer(client, f"SELECT pg_advisory_lock_shared({n})") for n, client in enumerate(clients)]

    same(play(server, "alice"), play(site.proxy(server), "bob"))


main(case)
