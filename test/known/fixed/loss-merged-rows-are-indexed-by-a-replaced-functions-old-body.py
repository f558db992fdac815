"""A unique index calls a SQL function that normalizes an address. A migration replaces the function, so that it also drops a "+tag". No stored row has
one, so no REINDEX is needed. The application then reconnects. Directly its rows are indexed by the new body. Merged ones are still indexed by the
old one: their own client does not find them through the index, and the unique key lets a duplicate in. The index stays corrupt.

Who meets it: an ordinary migration. Directly only a connection from before it keeps the old body.
New: f9b920d is right, since it closes the flush's backend after the migration; f27b8707 and edc2dd79 keep it.
Control: merging is disabled at the console.
"""

from rig import CONTROL, main, same

NORMAL = "CREATE OR REPLACE FUNCTION normal(email text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT {}$$"
INSERT = "INSERT INTO account VALUES ($1) ON CONFLICT DO NOTHING"


def migrate(server, endpoint, database):
    server.sql(f"CREATE DATABASE {database}")
    server.sql(
        NORMAL.format("lower(email)"),
        "CREATE TABLE account (email text) WITH (autovacuum_enabled = off)",
        "CREATE UNIQUE INDEX ON account (normal(email))",
        "INSERT INTO account SELECT generate_series(1, 5000) || '@example.com'",
        "ANALYZE account",
        database=database,
    )
    old = endpoint.wire(database=database)
    for i in range(10):
        assert old.execute(INSERT, f"old{i}@example.com").ok
    old.close()
    server.sql(NORMAL.format("regexp_replace(lower(email), '[+][^@]*', '')"), database=database)
    new = endpoint.wire(database=database)
    stored = found = twice = 0
    for i in range(20):
        stored += new.execute(INSERT, f"new{i}+shop@example.com").tags == ["INSERT 0 1"]
    for i in range(20):
        found += len(new.execute("SELECT FROM account WHERE normal(email) = normal($1)", f"new{i}+shop@example.com").rows)
        twice += new.execute(INSERT, f"new{i}@example.com").tags == ["INSERT 0 1"]
    return {"stored": stored, "found": found, "duplicates": twice}


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    if CONTROL:
        node.console("DISABLE MERGING")
    same(migrate(server, server, "direct"), migrate(server, node, "proxied"), "rows of a client that logged in after the migration")


main(case)
