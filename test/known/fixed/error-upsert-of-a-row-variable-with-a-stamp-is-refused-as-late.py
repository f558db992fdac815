"""A function stamps a field of a row with now(), and upserts that row by its ID. After a pause it gets 40001, though no key has a time.

Control: there is no pause.
Found by a model testing the judge of late times.
"""

import time

from rig import CONTROL, Query, expect, main

UPSERT = "ON CONFLICT (id) DO UPDATE SET name = excluded.name, updated = excluded.updated"
SETUP = [
    "CREATE TABLE users (id int PRIMARY KEY, name text, updated timestamptz)",
    f"CREATE FUNCTION by_fields(u users) RETURNS void LANGUAGE plpgsql AS $$BEGIN u.updated := now(); INSERT INTO users (id, name, updated) VALUES (u.id, u.name, u.updated) {UPSERT}; END$$",
    f"CREATE FUNCTION whole(u users) RETURNS void LANGUAGE plpgsql AS $$BEGIN u.updated := now(); INSERT INTO users VALUES (u.*) {UPSERT}; END$$",
    "CREATE TABLE people (id int PRIMARY KEY, name text, updated timestamp(3))",
    f"CREATE FUNCTION selected(n int) RETURNS void LANGUAGE plpgsql AS $$DECLARE p people; BEGIN p.id := n; p.updated := now(); INSERT INTO people SELECT p.* {UPSERT}; END$$",
]
WRITES = ["SELECT by_fields((1, 'a', NULL))", "SELECT whole((2, 'a', NULL))", "SELECT selected(3)"]


def case(site):
    server = site.postgres()
    server.sql(*SETUP)
    node = site.proxy(server)
    clients = [node.wire() for _ in WRITES]
    for client, sql in zip(clients, WRITES):
        client.insist(Query(sql))
    if CONTROL:
        return
    node.console("PAUSE")
    for client, sql in zip(clients, WRITES):
        client.send(Query(sql))
    time.sleep(0.5)
    node.console("RESUME")
    refused = [(sql, reply.code) for client, sql in zip(clients, WRITES) if not (reply := client.read()).ok]
    expect(not refused, f"{len(refused)} of {len(WRITES)} refused: {refused}")


main(case)
