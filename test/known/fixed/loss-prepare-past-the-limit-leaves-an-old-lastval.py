"""Past max-client-statements, PREPARE, EXECUTE and DEALLOCATE of an insert left the session with the lastval() of an earlier one.

Control: it has leaked 9,000.
Found by a model filling the node's bounds.
"""

from rig import CONTROL, main, same

LEAKED = 9_000 if CONTROL else 10_000


def case(site):
    server = site.postgres(autovacuum="off")
    stored = []
    for schema, client in ("direct", server.wire()), ("proxied", site.proxy(server).wire()):
        server.sql(
            f"CREATE SCHEMA {schema} CREATE TABLE orders (id serial PRIMARY KEY, buyer text) CREATE TABLE lines (parent int REFERENCES orders, item text)"
        )
        for first in range(0, LEAKED, 500):
            client.must(";".join(f"PREPARE leaked_{n} AS SELECT {n}" for n in range(first, first + 500)))
        client.must(f"INSERT INTO {schema}.orders (buyer) VALUES ('Ann')")
        client.must(f"PREPARE add (text) AS INSERT INTO {schema}.orders (buyer) VALUES ($1)")
        client.must("EXECUTE add('Bob')")
        client.must("DEALLOCATE add")
        client.must(f"INSERT INTO {schema}.lines VALUES (lastval(), 'the book of Bob')")
        stored.append(server.sql(f"SELECT buyer, item FROM {schema}.lines JOIN {schema}.orders ON id = parent"))
    same(*stored, "the order of the stored line")


main(case)
