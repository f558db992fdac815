"""Each tenant's role owns a schema of its name, found by the default search_path. A back-office role deletes a tenant's order. The cascade
runs as the tenant, so the trigger on its items finds the tenant's audit table under "$user". The proof has not looked in that schema.

So the trigger's draw is not read back, and the client's lastval() is the ID of an older row. The backend is reset, so nothing leaks.

Who meets it: plain use of an uncommon set-up: over eight schemas named after their owners, and a cascade that fires a BEFORE trigger.
Control: there are eight tenants, so that each namesake is read.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE ROLE office LOGIN SUPERUSER",
        "CREATE FUNCTION audit_item() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit (order_id) VALUES (OLD.order_id); RETURN OLD; END$$",
    )
    for n in range(8 if CONTROL else 12):
        server.sql(
            f"CREATE ROLE tenant{n}; CREATE SCHEMA AUTHORIZATION tenant{n}; SET ROLE tenant{n}",
            "CREATE TABLE orders (id int PRIMARY KEY)",
            "CREATE TABLE items (order_id int REFERENCES orders ON DELETE CASCADE)",
            "CREATE TABLE audit (id serial, order_id int)",
            "CREATE TRIGGER audit BEFORE DELETE ON items FOR EACH ROW EXECUTE FUNCTION audit_item()",
            "INSERT INTO orders SELECT generate_series(1, 20); INSERT INTO items TABLE orders",
        )
    node = site.proxy(server)
    clerk = node.wire(user="office")
    for order in range(1, 21):
        clerk.must(f"DELETE FROM tenant3.orders WHERE id = {order}")
        own, stored = clerk.query("SELECT lastval()"), server.sql(f"SELECT id FROM tenant3.audit WHERE order_id = {order}")
        expect(own.rows == stored, f"the client's last row has the ID {stored}, but its lastval() gives {own}")


main(case)
