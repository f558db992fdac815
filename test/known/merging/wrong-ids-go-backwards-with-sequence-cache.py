"""With CACHE 20 on an integer identity column, the IDs that one connection gets go backwards while others insert too.

Control: the sequence has CACHE 1.
"""

import concurrent.futures
import functools
import itertools
import operator

from rig import CONTROL, expect, main

INSERT = "INSERT INTO {} (body) VALUES ('x') RETURNING id"


def case(site):
    server = site.postgres()
    tables = [f"event_{n}" for n in range(4)]
    for table in tables:
        server.sql(f"CREATE TABLE {table} (id int GENERATED ALWAYS AS IDENTITY (CACHE {1 if CONTROL else 20}), body text)")

    def steps_back(endpoint):
        def work(table):
            client = endpoint.wire()
            ids = [int(client.must(INSERT.format(table))[0][0]) for _ in range(300)]
            return [(earlier, later) for earlier, later in itertools.pairwise(ids) if later <= earlier]

        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            return functools.reduce(operator.iadd, pool.map(work, tables * 4), [])

    if direct := steps_back(server):
        raise RuntimeError(f"a direct client's IDs went back: {direct[0]}")
    proxied = steps_back(site.proxy(server))
    expect(not proxied, f"a connection's next ID was smaller {len(proxied)} times, as in {proxied[:3]}; direct, never")


main(case)
