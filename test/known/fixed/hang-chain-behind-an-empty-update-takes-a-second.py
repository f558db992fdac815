"""`COMMIT AND CHAIN` behind an UPDATE that finds no row needs no second backend of its role.

Control: the role has no limit.
"""

import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql(f"CREATE ROLE app LOGIN CONNECTION LIMIT {-1 if CONTROL else 1}; CREATE TABLE job (taken bool); GRANT ALL ON job TO app")
    client = site.proxy(server).wire(user="app")
    client.must("BEGIN")
    began = time.monotonic()
    for _ in range(10):
        client.must("UPDATE job SET taken = true WHERE NOT taken")
        client.must("COMMIT AND CHAIN")
    took = time.monotonic() - began
    expect(took < 4, f"ten polls took {took:.1f} s")


main(case)
