"""A node has no password look-up, so each login costs a backend. Those of clients that have left do not fill the role's CONNECTION LIMIT.

Control: the node has the look-up.
"""

import psycopg

from rig import CONTROL, expect, main

LIMIT = 6


def admits(endpoint):
    try:
        psycopg.connect(endpoint.url("app", password="secret")).close()
    except psycopg.OperationalError:
        return False
    return True


def case(site):
    server = site.postgres(hba="host all postgres,carpool all trust\nhost all all all scram-sha-256\n")
    server.sql(f"CREATE ROLE carpool LOGIN; CREATE ROLE app LOGIN PASSWORD 'secret' CONNECTION LIMIT {LIMIT}")
    first, second = (site.proxy(server.url("postgres" if CONTROL else "carpool")) for _ in range(2))
    assert all(admits(first) for _ in range(LIMIT + 2))
    expect(admits(server) and admits(second), "the role has no client, and is refused")


main(case)
