"""With a domain in each tenant's schema, a backend's first use of each costs a verification and a sweep.

Control: the tenants share one domain.
"""

from rig import CONTROL, expect, main

TENANTS = 100


def case(site):
    server = site.postgres()
    for n in range(TENANTS):
        server.sql(f"CREATE SCHEMA t{n}; CREATE DOMAIN t{n}.state AS text CHECK (VALUE <> ''); CREATE TABLE t{n}.job (state t{0 if CONTROL else n}.state)")
    node = site.proxy(server)
    client = node.wire()
    for n in range(TENANTS):
        client.must(f"BEGIN; INSERT INTO t{n}.job VALUES ('new'); COMMIT")
    refuted = next(int(line.split()[1]) for line in node.get("/metrics")[1].splitlines() if 'kind="tripped"' in line)
    expect(refuted < TENANTS / 2, f"{refuted} of {TENANTS} checks were refuted")


main(case)
