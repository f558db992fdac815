"""A trigger on orders writes to alerts only for large amounts. A migration locks alerts, and a few large orders wait for it, as they should.
A small order, which never touches alerts, comes in a form that the node has no plan for (a new statement, or any after a restart or DDL).
Directly it is stored at once. Through the node it waits as long as the migration lasts, and here fails at its statement_timeout.

Control: the small order's form was used once before the lock, so it has a plan.
"""

from rig import CONTROL, Query, main, same, until

SMALL = "INSERT INTO orders (amount, note) VALUES (1, 'small')"


def case(site):
    pg = site.postgres()
    pg.sql(
        "CREATE TABLE orders (id bigserial PRIMARY KEY, amount int, note text)",
        "CREATE TABLE alerts (amount int CHECK (amount > 0))",
        """CREATE FUNCTION alert() RETURNS trigger LANGUAGE plpgsql AS $$
           BEGIN IF NEW.amount > 100 THEN INSERT INTO alerts (amount) VALUES (NEW.amount); END IF; RETURN NULL; END $$""",
        "CREATE TRIGGER alert AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION alert()",
    )
    node = site.proxy(pg, "--max-backends", 24)
    clients = [pg.wire(), node.wire()]
    for client in clients:
        client.must("SET statement_timeout = '3s'")
        if CONTROL:
            client.must(SMALL)
    migration = pg.wire()
    migration.must("BEGIN; ALTER TABLE alerts ADD seen bool")
    large = [node.wire().send(Query("INSERT INTO orders (amount) VALUES (500)")) for _ in range(12)]
    assert until(lambda: int(pg.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%(500)'")) >= 9)
    direct, proxied = [client.query(SMALL) for client in clients]
    migration.must("COMMIT")
    assert all(client.read().ok for client in large)
    same(direct.gist, proxied.gist, "a small order while alerts is locked")


main(case)
