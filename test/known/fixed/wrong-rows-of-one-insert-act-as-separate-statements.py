"""Two ways in which an insert of several rows shows that it was cut into single ones.
1. A BEFORE trigger counts each row in its parent, in the same table, and a later row of the upsert is that parent. Directly that fails
with 21000 and stores nothing. Through a node it is stored.
2. A function hands out numbers from a counter's row, both in VALUES and in a default. Directly VALUES comes first, in its own order. Through
a node the table's order holds, so the columns get each other's numbers. Notices change places in the same way.

Who meets it: contrived, though each needs only one client and no fault.
Control: the same rows, each in a statement of its own, in one query.
"""

from rig import CONTROL, expect, main

SCHEMA = """
CREATE TABLE folder (id int PRIMARY KEY, parent int, children int DEFAULT 0, name text);
INSERT INTO folder (id) VALUES (2);
CREATE FUNCTION counted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE folder SET children = children + 1 WHERE id = NEW.parent; RETURN NEW; END';
CREATE TRIGGER counted BEFORE INSERT ON folder FOR EACH ROW EXECUTE FUNCTION counted();
CREATE TABLE counter (id int PRIMARY KEY, n int);
INSERT INTO counter VALUES (1, 0);
CREATE FUNCTION next_number() RETURNS int LANGUAGE sql AS 'UPDATE counter SET n = n + 1 WHERE id = 1 RETURNING n';
CREATE TABLE voucher (debit int DEFAULT next_number(), credit int)"""
INSERTS = [
    ("INSERT INTO folder (id, parent, name) VALUES {} ON CONFLICT (id) DO UPDATE SET name = EXCLUDED.name RETURNING id", ["(1, 2, 'a')", "(2, NULL, 'b')"]),
    ("INSERT INTO voucher (credit) VALUES {} RETURNING debit, credit", ["(next_number())"] * 2),
]


def case(site):
    server = site.postgres()
    for database in ("direct", "proxied"):
        server.sql(f"CREATE DATABASE {database}")
        server.sql(SCHEMA, database=database)
    node, wrong = site.proxy(server), []
    for insert, rows in INSERTS:
        text = "; ".join(map(insert.format, rows)) if CONTROL else insert.format(", ".join(rows))
        direct, proxied = server.wire(database="direct").query(text).gist, node.wire(database="proxied").query(text).gist
        if direct != proxied:
            wrong.append(f"{text.split()[2]}: direct {direct}, through the proxy {proxied}")
    expect(not wrong, "; ".join(wrong))


main(case)
