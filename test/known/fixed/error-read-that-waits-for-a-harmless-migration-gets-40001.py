"""Forty clients read a table by key while a short migration commits: it adds a column of a domain whose check calls a function, or a policy with
pg_has_role(), or an index on a function. Many of the reads get 40001, "this read was rolled back, and pgcarpool cannot run it again". They use neither the
column nor the index, have no effect at all, and were stopped at the table's lock before they ran. Directly, and through the release, all succeed.

Control: the migration adds a plain integer column.
Found by a model testing the fixes for merged reads.
"""

import collections
import time

from rig import CONTROL, Query, expect, main

MIGRATIONS = {
    "domain column": "ALTER TABLE @ ADD mail email",
    "policy": "ALTER TABLE @ ENABLE ROW LEVEL SECURITY; CREATE POLICY staff ON @ USING (pg_has_role('app', 'MEMBER'))",
    "index": "CREATE INDEX ON @ (is_email(name))",
}


def case(site):
    server = site.postgres(autovacuum="off", fsync="off")
    server.sql(
        "CREATE ROLE app LOGIN; CREATE FUNCTION is_email(text) RETURNS bool IMMUTABLE RETURN $1 LIKE '%@%'; CREATE DOMAIN email AS text CHECK (is_email(VALUE))"
    )
    node, admin = site.proxy(server, "--max-backends", "12"), server.wire()
    crowd, errors = [node.wire(user="app") for _ in range(40)], collections.Counter()
    merged = lambda: node.count('pgcarpool_reads_total{outcome="merged"}')

    def send(table):
        return [client.send(Query(f"SELECT name FROM {table} WHERE id = 1")) for client in crowd]

    for turn in range(5):
        for n, (name, migration) in enumerate(MIGRATIONS.items()):
            table = f"users_{turn}_{n}"
            admin.must(f"CREATE TABLE {table} AS SELECT 1 AS id, 'ann' AS name; GRANT SELECT ON {table} TO app")
            before, deadline = merged(), time.monotonic() + 30
            while merged() < before + 200:
                if not all(client.read().ok for client in send(table)) or time.monotonic() > deadline:
                    raise RuntimeError("reads did not merge")
            admin.must("BEGIN; " + ("ALTER TABLE @ ADD n int" if CONTROL else migration).replace("@", table))
            send(table)
            time.sleep(0.002 * turn)
            admin.must("COMMIT")
            errors.update((name, reply.code) for reply in [client.read() for client in crowd] if reply.rows != [("ann",)])
    expect(not errors, f"of 200 reads beside each kind of migration, these failed: {dict(errors)}")


main(case)
