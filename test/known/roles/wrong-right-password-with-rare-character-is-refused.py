"""Without a look-up, a right password that holds a character such as a zero-width space or the fraction 1/7 is refused.

Control: the passwords hold other non-ASCII characters.
"""

import psycopg

from rig import CONTROL, HOST, main, same

PASSWORDS = ["p\u00e4ss", "pa\u00a0ss"] if CONTROL else ["pa\u200bss", "pa\u2150ss", "pa\U0001f201ss", "pa\u0340ss"]


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE pgcarpool LOGIN PASSWORD 'own'")
    server.sql(*(f"CREATE ROLE app_{n} LOGIN PASSWORD '{password}'" for n, password in enumerate(PASSWORDS)))
    node = site.proxy(server.url("pgcarpool", password="own"))

    def admitted(endpoint, n):
        try:
            psycopg.connect(host=HOST, port=endpoint.port, dbname="postgres", user=f"app_{n}", password=PASSWORDS[n]).close()
        except psycopg.OperationalError:
            return False
        return True

    direct, proxied = ([admitted(endpoint, n) for n in range(len(PASSWORDS))] for endpoint in (server, node))
    if not all(direct):
        raise RuntimeError(f"directly: {direct}")
    same(direct, proxied, "admitted")


main(case)
