"""A client inserts an order, and then its line with `lastval()`. Someone analyzed an unrelated table, so the line was rolled back and sent again.
It was then stored under the ID that its audit trigger had drawn in the first run.

Control: no ANALYZE.
Found by a model testing merged reads and shared plans.
"""

from rig import CONTROL, expect, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE orders (id serial PRIMARY KEY, who text); INSERT INTO orders (who) SELECT 'earlier' FROM generate_series(1, 1000)",
        "CREATE TABLE lines (order_id int REFERENCES orders, who text)",
        "CREATE TABLE audit (id serial PRIMARY KEY, what text); CREATE TABLE unrelated (n int)",
        "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit (what) VALUES (NEW.who); RETURN NEW; END$$",
        "CREATE TRIGGER note AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION note()",
    )
    admin = server.wire()

    def buy(client, who, disturbed=False):
        expect(client.execute("INSERT INTO orders (who) VALUES ($1)", who).ok, "the order failed")
        if disturbed:
            admin.must("INSERT INTO unrelated VALUES (1); ANALYZE unrelated")
        reply = client.execute("INSERT INTO lines VALUES (lastval(), $1)", who)
        expect(reply.ok, f"the line failed: {reply}")

    def play(endpoint):
        admin.must("DELETE FROM lines")
        ann, bob = endpoint.wire(), endpoint.wire()
        for _ in range(3):
            for _ in range(4):
                buy(ann, "ann")
                buy(bob, "bob")
            buy(ann, "ann", disturbed=not CONTROL)
        return admin.must("SELECT l.who, o.id, o.who FROM lines l JOIN orders o ON o.id = l.order_id WHERE o.who <> l.who")

    same(play(server), play(site.proxy(server)), "lines that are stored under another's order")


main(case)
