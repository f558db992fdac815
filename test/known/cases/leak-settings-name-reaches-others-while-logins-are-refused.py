"""While the server refuses a role's old password, a connected client reads a custom setting that only another has made as '', and not as NULL.

Control: the password stays.
"""

import psycopg2

from rig import CONTROL, main, same


def play(server, endpoint):
    server.sql("ALTER ROLE app PASSWORD 'first'")
    setters, readers = ([psycopg2.connect(endpoint.url("app", password="first")).cursor() for _ in range(8)] for _ in range(2))
    for setter in setters:
        setter.execute("SET app.tenant = 1")
    for setter in setters:
        setter.connection.commit()
    if not CONTROL:
        server.sql("ALTER ROLE app PASSWORD 'second'")
    return any(reader.execute("SELECT current_setting('app.tenant', true)") or reader.fetchone() != (None,) for reader in readers)


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN")
    same(play(server, server), play(server, site.proxy(server)), "the name exists")


main(case)
