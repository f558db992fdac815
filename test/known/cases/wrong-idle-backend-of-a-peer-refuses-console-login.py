"""The proxy's role has a CONNECTION LIMIT of 3 and there are two nodes; just after a console login on one, the other refuses one with 53300.

Control: the limit is 6.
"""

import psycopg

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(hba="host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n")
    server.sql(f"CREATE ROLE carpool LOGIN PASSWORD 'pw' CONNECTION LIMIT {6 if CONTROL else 3}")
    nodes = [site.proxy(server.url(user="carpool", password="pw")) for _ in range(2)]
    refusals = []
    for node in nodes * 4:
        try:
            psycopg.connect(node.url(user="carpool", password="pw", database="pgcarpool")).close()
        except psycopg.OperationalError as error:
            refusals.append(str(error))
    assert all("too many connections" in refusal for refusal in refusals), refusals
    expect(not refusals, f"{len(refusals)} of 8 console logins were refused")


main(case)
