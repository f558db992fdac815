"""One tenant's schema is being dropped or migrated. Each client of another tenant then stalls for 30 s behind a committed insert.

It holds its backend meanwhile, so a few such clients take them all, and a reader of an unrelated table waits too. In the end the client's
lastval() is forgotten. Directly nobody waits: no statement touches the migrated schema.

Who meets it: plain use. It takes five to eight schemas with the same tables, and an insert that passes through, as in any transaction.
Two schemas are enough if the transaction also has a SET. Any DDL that locks a sequence does it: DROP SCHEMA, ALTER SEQUENCE, a change
of the table's owner, TRUNCATE .. RESTART IDENTITY.
Control: the dropped schema's table has another name.
"""

from rig import CONTROL, Query, expect, main

PATIENCE = 60


def case(site):
    server = site.postgres(autovacuum="off")
    for n in range(6):
        table = "invoices" if CONTROL and n == 5 else "orders"
        server.sql(f"CREATE SCHEMA tenant{n}", f"CREATE TABLE tenant{n}.{table} (id serial PRIMARY KEY, item text)")
    server.sql("CREATE TABLE countries (name text)")

    def order(client):
        """Reports whether the transaction was answered in time."""
        return all(client.query(sql, timeout=PATIENCE).ok for sql in ("BEGIN", "INSERT INTO orders (item) VALUES ('tea')", "COMMIT"))

    def stalls(endpoint):
        reader, *writers = [endpoint.wire(options="-c search_path=tenant0,public") for _ in range(13)]
        for client in writers:
            order(client)
        migration = server.wire()
        migration.must("BEGIN; DROP SCHEMA tenant5 CASCADE")
        found = []
        order(writers[0])
        if writers[0].send(Query("SELECT lastval()")).read(timeout=PATIENCE).end == "silent":
            found.append(f"the statement behind a commit got no answer in {PATIENCE} s")
        if not all(order(client) for client in writers[1:]):
            found.append("further writers got no backend")
        if reader.query("SELECT count(*) FROM countries", timeout=PATIENCE).end == "silent":
            found.append("nor did a reader of another table")
        migration.must("ROLLBACK")
        return found

    if stalls(server):
        raise RuntimeError("direct connections wait too")
    found = stalls(site.proxy(server, "--backend-wait", "10m", "--max-backends", 12))
    expect(not found, "while another tenant's schema was being dropped, " + "; ".join(found))


main(case)
