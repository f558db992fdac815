"""Backends are lent. A client sends a batch of two inserts under one Sync, as pgx's Batch or psycopg's pipeline does: an order, and its item.
The item's table has a domain, and the item is bad. Directly that is 23514. Through the node it is 40001, and so it is on every further try,
for every client. So the client never gets its error, and a loop that retries on 40001, as errors.md tells it to, spins for ever.
A valid batch gets the same 40001 each time that it has had to wait for a row's lock, which the case shows too.

Control: the item's column has a CHECK of its own in place of the domain.
Found by a model testing clients and connectors.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same, until

ORDER, ITEM = "INSERT INTO orders VALUES ($1) ON CONFLICT (id) DO UPDATE SET n = orders.n + 1", "INSERT INTO items VALUES ($1)"


def batch(client, price):
    return client.send(Parse(ORDER), Bind(1), Execute(), Parse(ITEM), Bind(price), Execute(), SYNC)


def case(site):
    server = site.postgres(max_connections=25, fsync="off")
    column = "int CHECK (p > 0)" if CONTROL else "price"
    server.sql(
        "CREATE ROLE app LOGIN; CREATE DOMAIN price AS int CHECK (VALUE > 0)",
        f"CREATE TABLE orders (id int PRIMARY KEY, n int DEFAULT 0); CREATE TABLE items (p {column}); GRANT ALL ON orders, items TO app",
    )
    direct, admin, holder = server.wire(user="app"), server.wire(), server.wire()
    node = site.proxy(server)
    crowd = [node.wire(user="app", options=f"-c app.tenant={n}") for n in range(40)]
    for client in crowd * 3:
        for sql in ("BEGIN", "TABLE orders", "COMMIT"):
            client.must(sql)
    for client in crowd:
        client.must("SELECT 2")
    assert node.count("pgcarpool_session_lent_leases_total"), "nothing was lent"

    def behind_a_lock(client):
        holder.must("BEGIN; UPDATE orders SET n = 0")
        batch(client, 5)
        waits = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND application_name <> 'pgcarpool flush'"
        assert until(lambda: admin.must(waits)), "it has not waited"
        holder.must("COMMIT")
        return client.read().code

    answers = []
    for client in direct, crowd[0]:
        assert batch(client, 5).read().ok
        answers.append({"bad": [batch(client, -5).read().code for _ in range(3)], "valid": [behind_a_lock(client) for _ in range(2)]})
    assert not node.console("SHOW PINS")
    same(*answers, "errors")


main(case)
