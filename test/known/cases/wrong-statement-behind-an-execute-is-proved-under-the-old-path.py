"""A query chooses its tenant by EXECUTE of a prepared set_config, and then inserts. lastval() afterwards gives the ID of an older row.

Who meets it: contrived. It takes over eight schemas with the same tables, and a search path that is set by SQL's EXECUTE in the same Query.
Control: the Query calls set_config itself.
"""

from rig import CONTROL, expect, main

CHOOSE = "SELECT set_config('search_path', 'tenant1', true)" if CONTROL else "EXECUTE choose('tenant1')"


def case(site):
    server = site.postgres(autovacuum="off")
    for n in range(10):
        server.sql(f"CREATE SCHEMA tenant{n}", f"CREATE TABLE tenant{n}.orders (id serial, item text)")

    def faults(endpoint):
        client, found = endpoint.wire(), []
        client.must("PREPARE choose (text) AS SELECT set_config('search_path', $1, true)")
        for _ in range(8):
            made = client.must(f"{CHOOSE}; INSERT INTO orders (item) VALUES ('tea') RETURNING id")[-1][0]
            if (told := client.query("SELECT lastval()")).rows != [(made,)]:
                found.append(f"the row has ID {made}, and lastval() gave {told.rows[0][0] if told.rows else told.code}")
        return found

    if faults(server):
        raise RuntimeError("a direct connection has the same fault")
    found = faults(site.proxy(server))
    expect(not found, "; ".join(found[:2]))


main(case)
