"""After a migration of a column's composite type, a merged write's trigger reads the old field and stores a wrong value.

    NEW.city := (NEW.address).city          -- BEFORE UPDATE, to keep a column for searching

The application stops, the type's field is replaced (DROP ATTRIBUTE and ADD ATTRIBUTE, the only way to change its type while a
table uses it) and filled again, and new clients connect. Their plain UPDATEs by key merge and succeed. Directly the trigger copies
the new field. Through a node it copies the dropped one, so that `city` becomes NULL. That goes on for as long as the flush backends
keep their plans, which by the code is up to a minute (flush/code.go, longestLife).

Control: the migration comes before the first clients. All else is the same, and the writes are still merged.
Found by a model reading the code against PostgreSQL's source.
"""

import time

from rig import CONTROL, Query, expect, main

MIGRATION = """ALTER TYPE address DROP ATTRIBUTE city; ALTER TYPE address ADD ATTRIBUTE city text;
SET LOCAL session_replication_role = replica; UPDATE people SET address.city = city"""


def visit(clients, first):
    for n, client in enumerate(clients):
        client.send(Query(f"UPDATE people SET visits = visits + 1 WHERE id = {first + n}"))
    for client in clients:
        assert client.read().tags == ["UPDATE 1"]
    time.sleep(0.05)


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TYPE address AS (street text, city varchar(20))",
        "CREATE TABLE people (id int PRIMARY KEY, address address, city text, visits int DEFAULT 0)",
        "CREATE FUNCTION copy_city() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.city := (NEW.address).city; RETURN NEW; END$$",
        "CREATE TRIGGER copy_city BEFORE INSERT OR UPDATE ON people FOR EACH ROW EXECUTE FUNCTION copy_city()",
        "INSERT INTO people (id, address) SELECT id, ('High St', 'Leeds')::address FROM generate_series(1, 200) id",
    )
    node = site.proxy(server)
    if CONTROL:
        server.sql(MIGRATION)
    before = [node.wire() for _ in range(6)]
    for _ in range(20):
        visit(before, 1)
    for client in before:
        client.close()
    if not CONTROL:
        server.sql(MIGRATION)

    visit([server.wire()], 99)
    assert server.value("SELECT city FROM people WHERE id = 99") == "Leeds"
    merged = node.count('pgcarpool_inserts_total{outcome="merged"')
    after = [node.wire() for _ in range(6)]
    for n in range(15):
        visit(after, 100 + 6 * n)
    merged = node.count('pgcarpool_inserts_total{outcome="merged"') - merged
    lost = server.value("SELECT count(*) FROM people WHERE city IS DISTINCT FROM 'Leeds'")
    expect(lost == "0", f"{lost} of 90 rows have lost their city, by clients that connected after the migration; directly none")
    return f"{merged:.0f} of the 90 updates were merged"


main(case)
