"""After a migration of a composite type, clients that connect later store NULL in place of their values, and are told of success.

    INSERT INTO shipments (id, address) VALUES ($1, ROW($2, $3))

The application stops, the migration gives the field `city` another type (DROP ATTRIBUTE and ADD ATTRIBUTE, the only way while a
table uses the type), and the application starts again. Its new connections prepare the statement anew. Directly each row has its
city. Through a node the rows have none: the value goes into the dropped field, by the plan of a client that has left.
That lasts while the backend stays busy, until something else ends the plan. It is the same if the migration goes through the node.
`UPDATE .. SET address.city = $1` and a literal '(a,b)' lose their values too, and `SELECT (address).city` reads the old field.

Control: the migration comes before the first clients. All else is the same.
Found by a model reading the code against PostgreSQL's source.
"""

import time

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, expect, main

INSERT = "INSERT INTO shipments (id, address) VALUES ($1, ROW($2, $3))"
MIGRATION = "ALTER TYPE address DROP ATTRIBUTE city; ALTER TYPE address ADD ATTRIBUTE city text"


def connect(endpoint, n):
    clients = [endpoint.wire() for _ in range(n)]
    for client in clients:
        assert client.send(Parse(INSERT, "ship", (23, 25, 25)), Describe("S", "ship"), SYNC).read().ok
    return clients


def ship(clients, first):
    for client in clients:
        client.must("BEGIN")
    for n, client in enumerate(clients):
        assert client.send(Bind(first + n, "High St", "Leeds", statement="ship"), Execute(), SYNC).read().tags == ["INSERT 0 1"]
    for client in clients:
        client.must("COMMIT")
    time.sleep(0.1)


def case(site):
    server = site.postgres()
    server.sql("CREATE TYPE address AS (street text, city varchar(20))", "CREATE TABLE shipments (id int, address address)")
    node = site.proxy(server)
    if CONTROL:
        server.sql(MIGRATION)
    before = connect(node, 6)
    for _ in range(12):
        ship(before, 0)
    for client in before:
        client.close()
    if not CONTROL:
        server.sql(MIGRATION)

    ship(connect(server, 1), 99)
    assert server.value("SELECT (address).city FROM shipments WHERE id = 99") == "Leeds"
    after = connect(node, 6)
    for n in range(15):
        ship(after, 100 + 6 * n)
    stored, lost = server.sql("SELECT count(*), count(*) FILTER (WHERE (address).city IS NULL) FROM shipments WHERE id >= 100")[0]
    expect(lost == "0", f"{lost} of {stored} confirmed rows have no city, from clients that connected after the migration; directly none")


main(case)
