"""With an enum in each tenant's schema, a backend's first comparison of each costs a verification and a sweep.

Control: the tenants share one enum.
"""

from rig import CONTROL, expect, main

TENANTS = 100


def case(site):
    server = site.postgres()
    for n in range(TENANTS):
        server.sql(f"CREATE SCHEMA t{n}; CREATE TYPE t{n}.state AS ENUM ('new'); CREATE TABLE t{n}.job (state t{0 if CONTROL else n}.state)")
    node = site.proxy(server)
    client = node.wire()
    for n in range(TENANTS):
        client.must(f"SELECT * FROM t{n}.job WHERE state = 'new'")
    refuted = next(int(line.split()[1]) for line in node.get("/metrics")[1].splitlines() if 'kind="tripped"' in line)
    expect(refuted < TENANTS / 2, f"{refuted} of {TENANTS} checks were refuted")


main(case)
