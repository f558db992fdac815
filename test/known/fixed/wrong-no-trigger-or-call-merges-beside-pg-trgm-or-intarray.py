"""In a database that has pg_trgm or intarray, no write with a PL/pgSQL trigger merges, nor any call, even if the function has no operator at all.

The answers are right, but all such writes pass through, at less than the direct rate. No table uses the extension. SHOW SHAPES says that the function
"may use an operator or a cast of the database's own", and functions.md has no such cause. pg_trgm is among the most often installed extensions.
From https://github.com/pgpartman/pg_partman/pull/88 and https://github.com/dimitri/pgloader/issues/532, where installing intarray breaks a tool.

Who meets it: plain use. It costs only speed.
Control: the extension is hstore.
"""

import re

from rig import CONTROL, expect, main

SCHEMA = """
CREATE TABLE orders (id bigserial PRIMARY KEY, item int);
CREATE TABLE audit (id bigint);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NEW; END$$;
CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note();
"""


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--study-wait", "20s")

    def merged():
        return int(re.search(r'pgcarpool_inserts_total{outcome="merged"} (\d+)', node.get("/metrics")[1])[1])

    counts = {}
    for extension in ["hstore"] if CONTROL else ["pg_trgm", "intarray"]:
        server.sql(f"CREATE DATABASE {extension}")
        server.sql(f"CREATE EXTENSION {extension}", SCHEMA, database=extension)
        before = merged()
        node.sql(*(f"INSERT INTO orders (item) VALUES ({item})" for item in range(20)), database=extension)
        counts[extension] = merged() - before
    expect(min(counts.values()) >= 15, f"of 20 inserts under an audit trigger, these merged: {counts}")


main(case)
