"""A client inserts an order, and then two lines by currval(). The lines' table has a trigger with dynamic SQL. Both are stored.

Control: it connects directly.
"""

from rig import CONTROL, expect, main

SCHEMA = """CREATE TABLE orders (id serial, v int); CREATE TABLE lines (o int); CREATE TABLE log (t text);
CREATE TABLE config AS SELECT 'INSERT INTO log VALUES ($1)' command;
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
$$DECLARE q text; BEGIN SELECT command INTO q FROM config; EXECUTE q USING NEW::text; RETURN NEW; END$$;
CREATE TRIGGER audit BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION audit()"""


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)
    client = (server if CONTROL else site.proxy(server)).wire()
    client.must("INSERT INTO orders (v) VALUES (1)")
    codes = [client.query("INSERT INTO lines VALUES (currval('orders_id_seq'))").code for _ in range(2)]
    expect(not any(codes), f"the lines get {codes}")


main(case)
