"""A transaction that is a backend's first use of over five domains costs a verification and a sweep.

Control: the tenants share their domains.
"""

from rig import CONTROL, expect, main

TENANTS = 100


def case(site):
    server = site.postgres()
    for n in range(TENANTS):
        domains = "".join(f"CREATE DOMAIN t{n}.{name} AS text CHECK (VALUE <> '');" for name in "abcdef")
        columns = ", ".join(f"{name} t{0 if CONTROL else n}.{name}" for name in "abcdef")
        server.sql(f"CREATE SCHEMA t{n}; {domains} CREATE TABLE t{n}.job ({columns})")
    node = site.proxy(server)
    client = node.wire()
    for n in range(TENANTS):
        client.must(f"BEGIN; INSERT INTO t{n}.job VALUES ('new'); COMMIT")
    refuted = next(int(line.split()[1]) for line in node.get("/metrics")[1].splitlines() if 'kind="tripped"' in line)
    expect(refuted < TENANTS / 2, f"{refuted} of {TENANTS} checks were refuted")


main(case)
