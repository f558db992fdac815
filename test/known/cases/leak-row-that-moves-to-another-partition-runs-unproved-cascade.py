"""An UPDATE moves an order from the partition of open orders to that of closed ones. A foreign key points to the open partition itself,
with ON DELETE CASCADE, so the server deletes the order's reminders and fires their DELETE trigger. The proof has seen none of that.

So the trigger's draw stays on the backend. The next client's lastval() is the ID of that audit row, and the client's own is an older one.

Who meets it: plain use of an uncommon schema: a key that points to one partition, and a trigger that draws from a sequence.
Control: the client deletes the order, and inserts it anew.
"""

from rig import CONTROL, expect, main

MOVE = "UPDATE orders SET open = false WHERE id = {0}"
BY_HAND = "DELETE FROM orders WHERE id = {0}; INSERT INTO orders VALUES ({0}, false)"


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE orders (id int, open bool) PARTITION BY LIST (open)",
        "CREATE TABLE open_orders PARTITION OF orders (PRIMARY KEY (id)) FOR VALUES IN (true)",
        "CREATE TABLE closed_orders PARTITION OF orders (PRIMARY KEY (id)) FOR VALUES IN (false)",
        "CREATE TABLE reminders (order_id int REFERENCES open_orders ON DELETE CASCADE)",
        "CREATE TABLE audit (id serial, order_id int)",
        """CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        INSERT INTO audit (order_id) VALUES (OLD.order_id);
        RETURN OLD; END$$""",
        "CREATE TRIGGER audit BEFORE DELETE ON reminders FOR EACH ROW EXECUTE FUNCTION audit()",
        "INSERT INTO orders SELECT generate_series(1, 20), true",
        "INSERT INTO reminders SELECT generate_series(1, 20)",
    )
    node = site.proxy(server)
    clerk, other, wrong = node.wire(), node.wire(), set()
    for order in range(1, 21):
        clerk.must((BY_HAND if CONTROL else MOVE).format(order))
        if other.query("SELECT lastval()").rows:
            wrong.add("a client that has drawn nothing got another's lastval()")
        if clerk.query("SELECT lastval()").rows != server.sql(f"SELECT id FROM audit WHERE order_id = {order}"):
            wrong.add("lastval() is not the ID of the client's last row")
    expect(not wrong, "; ".join(sorted(wrong)))


main(case)
