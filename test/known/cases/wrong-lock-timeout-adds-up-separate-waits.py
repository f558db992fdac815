"""An insert waits 1.4 s for its table and then 1.4 s for its parent row, and gets 55P03 from a lock_timeout of 2 s, where a direct client's is stored.

Control: the table is not locked, and the parent row is for 1.4 s.
"""

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE TABLE parent (id int PRIMARY KEY)", "INSERT INTO parent VALUES (1)")
    server.sql("CREATE TABLE child (id bigserial, parent int REFERENCES parent)")

    def outcome(endpoint):
        insert = "INSERT INTO child (parent) VALUES (1)"
        client, holder, migration = endpoint.wire(options="-c lock_timeout=2000"), server.wire(), server.wire()
        for _ in range(3):
            client.must(insert)
        holder.must("BEGIN; SELECT FROM parent FOR UPDATE")
        if not CONTROL:
            migration.must("BEGIN; LOCK child IN SHARE MODE")
            migration.send(Query("SELECT pg_sleep(1.4); COMMIT"))
        holder.send(Query(f"SELECT pg_sleep({1.4 if CONTROL else 2.8}); COMMIT"))
        reply = client.query(insert)
        holder.read()
        return reply.gist

    same(outcome(server), outcome(node))


main(case)
