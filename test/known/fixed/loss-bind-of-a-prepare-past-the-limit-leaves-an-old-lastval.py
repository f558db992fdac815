"""A client is at max-client-statements. Its next SQL PREPARE works, and it runs that statement by Bind, as PQexecPrepared does, and not by EXECUTE.
After DEALLOCATE, lastval() is that of the order before, and the next line is stored under the wrong order, with no error.
This is loss-prepare-past-the-limit-leaves-an-old-lastval by the other protocol. 0.4.0 has it too.

Control: the client is under the limit.
Found by a model testing the fixes for a session's bounds.
"""

from rig import CONTROL, SYNC, Bind, Execute, main, same

LIMIT = 20


def case(site):
    server = site.postgres(fsync="off")
    stored = []
    for schema, client in ("direct", server.wire()), ("proxied", site.proxy(server, "--max-client-statements", LIMIT).wire()):
        server.sql(f"CREATE SCHEMA {schema} CREATE TABLE orders (id serial PRIMARY KEY, buyer text) CREATE TABLE lines (parent int REFERENCES orders)")
        client.must(";".join(f"PREPARE leaked_{n} AS SELECT {n}" for n in range(LIMIT - 5 if CONTROL else LIMIT)))
        client.must(f"INSERT INTO {schema}.orders (buyer) VALUES ('Ann')")
        client.must(f"PREPARE add (text) AS INSERT INTO {schema}.orders (buyer) VALUES ($1)")
        assert client.send(Bind("Bob", statement="add"), Execute(), SYNC).read().ok
        client.must("DEALLOCATE add")
        client.must(f"INSERT INTO {schema}.lines VALUES (lastval())")
        stored.append(server.sql(f"SELECT buyer FROM {schema}.lines JOIN {schema}.orders ON id = parent"))
    same(*stored, "the order of the stored line")


main(case)
