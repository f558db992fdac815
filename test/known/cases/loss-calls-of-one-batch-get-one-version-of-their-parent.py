"""A function adds a line to an order, stamps the order with clock_timestamp() in milliseconds, and returns that as its version. Calls of
one batch get the same version. A client that has not seen the later lines then passes its optimistic lock, and overwrites their total.

Directly that cannot happen if a commit takes a millisecond: the UPDATE reads the clock again once it has the row's lock, which the call
before keeps until it has committed. commit_delay stands for such a disk or standby here.
Who meets it: plain use. The pause only makes sure that the calls share a batch; without it, calls 3 ms apart at a commit time of 20 ms
got 16 versions in 100.
Control: the version has microseconds.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until

CALL = "SELECT * FROM add_line($1, $2)"
CLIENTS = 20


def race(endpoint, order, node=None):
    """Returns how many of the clients that hold an old total can still pass the order's lock."""
    clients = [endpoint.wire() for _ in range(CLIENTS)]
    for _ in range(3):
        assert clients[0].execute(CALL, order, 0).ok
    if node:
        node.console("PAUSE")
    for client in clients:
        client.send(Parse(CALL), Bind(order, 10), Execute(), SYNC)
    if node:
        until(lambda: f"pgcarpool_parked_rows {CLIENTS}\n" in node.get("/metrics")[1], 3)
        node.console("RESUME")
    seen = sorted((int(total), version) for total, version in (client.read().rows[0] for client in clients))
    guarded = "UPDATE orders SET total = $2 WHERE id = $1 AND version = $3"
    return sum(clients[0].execute(guarded, order, total, version).tags == ["UPDATE 1"] for total, version in seen[:-1])


def case(site):
    server = site.postgres(commit_delay=3000, commit_siblings=0)
    server.sql(
        f"CREATE TABLE orders (id int PRIMARY KEY, total int DEFAULT 0, version timestamptz({6 if CONTROL else 3}))",
        "INSERT INTO orders VALUES (1), (2), (3), (4)",
        "CREATE TABLE line (order_id int, price int)",
        """CREATE FUNCTION add_line(o int, p int, OUT new_total int, OUT new_version timestamptz) LANGUAGE sql AS $$
          INSERT INTO line VALUES (o, p);
          UPDATE orders SET total = total + p, version = clock_timestamp() WHERE id = o RETURNING total, version $$""",
    )
    node = site.proxy(server)
    assert race(server, 1) == 0
    for order in (2, 3, 4):  # the last call of a batch may happen to begin a millisecond
        passed = race(node, order, node)
        expect(not passed, f"{passed} of {CLIENTS - 1} clients with an old total passed the version check, and directly none")


main(case)
