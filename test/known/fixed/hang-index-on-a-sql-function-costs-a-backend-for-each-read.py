"""A table has an index on the usual IMMUTABLE wrapper of to_tsvector('english'::regconfig, ..) or unaccent('public.unaccent'::regdictionary, ..).
Each statement that passes through and names the table, even a read by its primary key, now closes its backend: some 50 times slower.

So does a transaction with SET LOCAL work_mem, if the index's function has a string with a digit, such as lpad($1, 10, '0').

Who meets it: plain use; these are the common recipes for search. A regression: f9b920d opens no backend.
Control: the tables have no such index.
"""

import time

from rig import CONTROL, expect, main

READ = "SELECT name FROM {} WHERE id = 1"
TABLES = {
    "words": ("tsvector", "to_tsvector('english'::regconfig, $1)", READ),
    "accents": ("text", "public.unaccent('public.unaccent'::regdictionary, $1)", READ),
    "padded": ("text", "lpad($1, 10, '0')", f"BEGIN; SET LOCAL work_mem = '8MB'; {READ}; COMMIT"),
}


def case(site):
    server = site.postgres(log_connections="on")
    server.sql("CREATE ROLE app LOGIN", "GRANT ALL ON SCHEMA public TO app", "CREATE EXTENSION unaccent")
    for table, (result, body, _) in TABLES.items():
        server.sql(
            f"CREATE TABLE {table} (id int PRIMARY KEY, name text)",
            f"CREATE FUNCTION key_of_{table}(text) RETURNS {result} IMMUTABLE LANGUAGE sql AS $$SELECT {body}$$",
            "" if CONTROL else f"CREATE INDEX ON {table} (key_of_{table}(name))",
            user="app",
        )
    client, costs = site.proxy(server).wire(user="app"), {}
    for table, (_, _, read) in TABLES.items():
        before, began = server.log().count("connection authorized"), time.monotonic()
        for _ in range(50):
            client.must(read.format(table))
        costs[table] = server.log().count("connection authorized") - before, round(1000 * (time.monotonic() - began))
    expect(all(backends < 10 for backends, _ in costs.values()), f"new backends and milliseconds for 50 reads: {costs}")
    return str(costs)


main(case)
