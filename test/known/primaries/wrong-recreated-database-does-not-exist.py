"""A login to a database that was just dropped and created again is told that it does not exist.

Control: no client tries the database while it is gone.
"""

from rig import CONTROL, Refused, expect, main

ROUNDS = 5
ASK = "SELECT current_database()"


def case(site):
    server = site.postgres(fsync="off")
    node = site.proxy(server)
    refusals = []
    for name in (f"shop{n}" for n in range(ROUNDS)):
        server.sql(f"CREATE DATABASE {name}")
        worker = node.wire(database=name)
        worker.must(ASK)
        server.sql(f"DROP DATABASE {name} WITH (FORCE)")
        if not CONTROL and worker.query(ASK).ok:
            raise RuntimeError("a statement ran in a dropped database")
        server.sql(f"CREATE DATABASE {name}")
        server.sql(ASK, database=name)
        try:
            node.sql(ASK, database=name)
        except Refused as refusal:
            refusals.append(refusal)
    expect(not refusals, f"{len(refusals)} of {ROUNDS} new clients were refused after a direct one got in: {refusals[:1]}")


main(case)
