"""After a procedure is replaced, a function that CALLs it puts an output into the wrong variable, and stores that, for every new client.

    CALL price(code, total);  INSERT INTO orders VALUES (code, total);

A migration makes the procedure's first parameter INOUT too, so that it can correct the code. The caller needs no change. All
clients leave, and new ones connect. Directly each order has its total. Through a node `total` gets the procedure's first output,
which is the code, and the order is confirmed. The backend on which the node first notices the migration is closed. The others go
on so for as long as they live, since no reset helps.

Control: the migration comes before the first clients.
Found by a model reading the code against PostgreSQL's source.
"""

import time

from rig import CONTROL, expect, main

MIGRATION = """DROP PROCEDURE price;
CREATE PROCEDURE price(INOUT code int, INOUT total int) LANGUAGE plpgsql AS $$BEGIN code := abs(code); total := 250; END$$"""


def order(endpoint, first, n=6):
    clients = [endpoint.wire() for _ in range(n)]
    for code, client in enumerate(clients, first):
        client.must("BEGIN")
        assert client.execute("SELECT place_order($1)", code).ok
    for client in clients:
        client.must("COMMIT")
        client.close()
    time.sleep(0.2)


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE orders (code int, total int)",
        "CREATE PROCEDURE price(code int, INOUT total int) LANGUAGE plpgsql AS $$BEGIN total := 250; END$$",
        """CREATE FUNCTION place_order(code int) RETURNS void LANGUAGE plpgsql AS $$
        DECLARE total int; BEGIN CALL price(code, total); INSERT INTO orders VALUES (code, total); END$$""",
    )
    node = site.proxy(server)
    if CONTROL:
        server.sql(MIGRATION)
    for _ in range(5):
        order(node, 0)
    if not CONTROL:
        server.sql(MIGRATION)

    order(server, 999, 1)
    assert server.value("SELECT total FROM orders WHERE code = 999") == "250"
    order(node, 1000, 1)  # by which the node notices the migration
    for first in range(1001, 1151, 6):
        order(node, first)
    wrong = server.sql("SELECT code, total FROM orders WHERE total IS DISTINCT FROM 250 ORDER BY code")
    expect(not wrong, f"{len(wrong)} of 151 orders by new clients have another total than 250, the last {wrong and wrong[-1]}")


main(case)
