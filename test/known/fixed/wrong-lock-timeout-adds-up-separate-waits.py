"""An insert waits 1.4 s for each of two parent tables, and is stored under a lock_timeout of 2 s.

Control: only the parents' rows are locked.
"""

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    for parent in "a", "b":
        server.sql(f"CREATE TABLE {parent} (id int PRIMARY KEY)", f"INSERT INTO {parent} VALUES (1)")
    server.sql("CREATE TABLE child (id bigserial, a int REFERENCES a, b int REFERENCES b)")

    def outcome(endpoint):
        insert = "INSERT INTO child (a, b) VALUES (1, 1)"
        client, holders = endpoint.wire(options="-c lock_timeout=2000"), {"a": server.wire(), "b": server.wire()}
        for _ in range(3):
            client.must(insert)
        for n, (parent, holder) in enumerate(holders.items(), 1):
            holder.must(f"BEGIN; SELECT FROM {parent} FOR UPDATE" if CONTROL else f"BEGIN; LOCK {parent}")
            holder.send(Query(f"SELECT pg_sleep({1.4 * n}); COMMIT"))
        reply = client.query(insert)
        for holder in holders.values():
            holder.read()
        return reply.gist

    same(outcome(server), outcome(node))


main(case)
